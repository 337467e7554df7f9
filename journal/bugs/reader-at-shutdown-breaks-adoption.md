# A reader during Shutdown made a later offline write look like damage

**Found by** the model tester `single-copy`.

**Symptom.** `Open` failed with `corrupt`.

**Cause.** Only the last connection sealed the file.

**Fix.** If the WAL outlasts the writer, the seal is appended to it as a commit of page 1.

**Cost.** One sync in such a shutdown.

**Test.** `TestWriteAfterCloseBesideReaderIsAdopted`.
