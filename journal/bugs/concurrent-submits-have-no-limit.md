# Concurrent `Submit`s took the leader's memory without a limit

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** The leader took about 20 KiB per concurrent `SubmitAndWait` of another node.
- **Cause:** Every forwarded request had a goroutine at the leader.
- **Fix:** A node has two windows per instance: 2,048 requests or 64 MiB, and 8,192 waits. Further ones wait at their own node. A window for
  submissions alone failed: the leader grew by 247 MiB for 30,000 of them, against 136 MiB with both. A wait leaves a full window after 4 s and queues
  again, since its call can depend on a wait that is not admitted.
- **Cost and limits:** Beyond 8,192 waits of one node for one remote instance, a result can be late by 4 to 8 s per further 8,192. The submitting node
  still needs memory for its own callers' goroutines. Submissions to a 0579392 leader have no window.
- **Test:** `TestSubmissionWaitsWhileWindowOfItsInstanceIsFull`, and the script for the waits.
  `testdata/bugs/calls/concurrent-submits-have-no-limit` failed without the fix.
