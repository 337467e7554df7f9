# A Submit at a leader with a frozen disk ignored its timeout

- **Found by:** the model tester `connectors`, as part of C24.
- **Symptom:** The first request after an `fsfreeze` had no answer until the file system thawed. Later ones reached the next leader.
- **Cause:** A transaction whose function had run waited for the writer, which the fix of D18 left. `Cancel`, `Signal.Submit`, HTTP and `Update` did the same.
- **Fix:** A request for an instance of the same node runs on its own task, like a forwarded one. Its caller repeats it once another node runs the
  instance, and returns `ErrCommitUnknown` one second after the end of its context. An `Update` returns that error once its context has ended and its
  commit has taken 2 s more.
- **Rejected:** Returning the context's error at once passed the script. It lost the true outcome of an ordinary commit, and a request without a deadline still missed the failover.
- **Cost and limits:** One goroutine and four lock operations for each local request; the throughput was not measured. An `Update` with a slow commit
  can now have an unknown outcome. It still waits for its own function, and a lookup waits for a disk read that it has begun.
  Under load, a frozen disk can still [stop the whole process](frozen-disk-stops-whole-process.md).
- **Test:** `TestRequestInStalledCommitEndsWithItsContext`, `TestRequestInStalledCommitContinuesAtNextLeader`, `TestUpdateInStalledCommitEndsWithItsContext`
  and `testdata/bugs/replication/submit-at-frozen-leader-ignores-timeout`. Each failed without the fix.
