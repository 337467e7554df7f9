# An instance with two histories resumed in the next partition

**Found by** a model tester (`replication/fork-resumes-in-new-partition`).

**Symptom.** Two histories met and stopped the instance. About 20 s into a second partition, each side ran again: a `View` lacked confirmed rows, and `status` exited with 0.

**Cause.** The evidence was in memory, and expired when nothing renewed it.

**Fix.** It expires only while its source, the other history's node or a witness, answers without renewing it. It is stored in `fork-INSTANCE` beside the log. `force` ends it if that node does not answer, although
the stopped instance has a leader.

**Cost.** If the nodes of the other history are removed instead of being started with empty disks, the instance now needs `force`.

**Test.** `TestTwoHistoriesStayStoppedInPartitionUntilOneIsForced`.
