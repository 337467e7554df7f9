# An emptied archive stayed incomplete after its new base copies

**Found by** a model tester.

**Symptom.** After a restore, a failover and the loss of all objects, `restore` failed with missing objects although each instance had a new base copy.

**Cause.** The new chain began at ordinal 1, while a former leader kept storing its mark of history 2.

**Fix.** A chain that replaces a damaged one keeps its ordinal, and any new history begins above those in the marks.

**Test.** `TestEmptiedArchiveContinuesAboveTheMarkedHistories`, and the case `archive/emptied-archive-stays-incomplete`.
