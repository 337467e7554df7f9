# A sole voter without its file started empty

**Found by** the model tester `single-copy`.

**Symptom.** It confirmed commits on an empty database, and ran a key again.

**Cause.** A missing file counted as a restored backup.

**Fix.** A file that is missing, empty or no database keeps the log, and the instance waits for it.

**Cost.** An empty file restores only beside an empty log.

**Test.** `TestSoleVoterKeepsItsLogWhileItsFileIsMissingOrNoDatabase`.
