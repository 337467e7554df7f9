# A killed upload kept deleted rows in the archive

**Found by** a model tester.

**Symptom.** With a directory as the archive, a node was killed while it stored a part of a base copy. Its temporary file kept up to 4 MiB of the database
beyond the retention.

**Cause.** Only the deletion of the last object of a directory removed such files, and this directory had none.

**Fix.** Every sixth maintenance, and the removal of an instance, searches its directories for temporary files that are over an hour old.

**Cost.** One reading of each directory of an instance per hour.

**Test.** `TestMaintenanceDeletesLeftoversOfKilledUploads`, and the case `archive/killed-upload-keeps-deleted-rows`.
