# A node whose log file was deleted never wrote again

**Found by** a model tester (`storage/deleted-log-is-never-repaired`).

**Symptom.** After the deletion of `log-0` and `log-1`, a running follower repeated the failed write for ever. A single copy neither stopped nor committed.

**Cause.** The log took the permanent error for a transient one.

**Fix.** The node copies the file from its open descriptor back to its path, and continues. A file that has replaced it gets the suffix `.replaced`. Stopping the node would have lost the only copy of
a sole voter's recent commits. A directory whose `log-lock` is gone too is left alone, since another process may use it by now; that node stays unready until it restarts.

**Test.** `TestRunningNodeRestoresItsLogFiles`, `TestLogIsNotRestoredIntoDirectoryWithoutItsLock`.
