# Nodes that could not read the format counted as ready

**Found by** the model tester `procedures`.

**Symptom.** Two of three nodes were rolled back on empty disks, and every probe passed. When the third stopped, no instance ran.

**Cause.** A node's reported format was compared only in order to raise the record's.

**Fix.** The upgraded nodes give such a node no new replica, do not count it in `Shutdown`, and name it in `status` and in their readiness, which stops the rollout.

**Cost.** None.

**Test.** `TestNodeThatCannotReadTheFormatStopsTheRollout`.
