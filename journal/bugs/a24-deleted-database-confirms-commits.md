# A24: commits to deleted files were confirmed

**Found by** the model tester `known`.

**Symptom.** A single copy confirmed commits for a second after its directory was deleted. Deleted log files were never noticed (A30).

**Cause.** The files were checked once a second, after a commit.

**Fix.** The database and the WAL are checked before each commit, and a log file before each batch.

**Cost.** Two `stat` calls per commit, and one per batch.

**Test.** `TestDeletedFileStopsWriter`, `TestDeletedLogFileRefusesWrites`.
