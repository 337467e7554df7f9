# A reader that was open during a crash made the next start fail

- **Found by:** the model tester `files`. It was a regression of 619fdfa2.
- **Symptom:** A single copy that was killed under load failed with `corrupt`, although no confirmed commit was missing.
- **Cause:** The kill fell between the write of a commit and the update of the WAL index. An idle connection kept that index, and its close checkpointed every other
  commit and deleted the WAL. [The check for a deleted WAL](deleted-wal-drops-commits.md) counted the last commit in the link.
- **Rejected:** The sync marker is also written before the index, so it does not show a confirmation. Renaming the link automatically could replace a WAL that another program has open.
- **Fix:** The file may lack the link's last commit, unless that is its only one and has a sync marker.
- **Cost:** A deleted WAL is not reported if the file had all its commits but the last. A kill between the marker and the index update of a WAL's first commit is still refused after such a reader.
- **Tests:** `TestCheckpointThatOmitsUnindexedLastCommitIsAccepted` and `testdata/bugs/storage/reader-across-crash-fails-open`, both seen failing without the fix.
