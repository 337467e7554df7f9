# A node without the archive's volume began a second archive, unnoticed

**Found by** a model tester.

**Symptom.** One node restarted while the volume was not mounted, and archived to its local disk. `status` and `archive --verify` exited with 0, and a restore
lacked that node's commits.

**Cause.** An empty store looks like a new archive, and nothing compared the stores of the nodes.

**Fix.** Each process stores an empty object below `processes/`, and says so in its report. Every tenth interval, each node checks that its own store has the
objects of the responding nodes. Three consecutive misses are a problem of every instance that it runs. The nodes keep writing. A follower with a wrong store is
found before it leads. See [the decision](../archive-proofs.md).

A node without such peers keeps the name of its latest object on its own disk. If its store lacks that after a restart, it reports a problem until it restarts
with the right store, or an operator deletes that file (`TestSoleNodeReportsAnotherStoreAcrossRestarts`).

**Cost.** One listing per node in 10 s, and one write in 10 minutes.

**Test.** `TestNodeWithAnotherStoreIsAProblem`, and the case `archive/unmounted-archive-reported-healthy`.
