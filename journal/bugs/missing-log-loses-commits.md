# A sole voter without its log lacked confirmed commits

**Found by** the model tester `single-copy`.

**Symptom.** After a power loss and the deletion of the log, 0 of 20 charges remained.

**Cause.** A file that matched its label was accepted, although it was not closed.

**Fix.** Such a file forms a group only if its label is that of an interrupted conversion. The label of a new group looked the same until its first sync or
close, which has [its own fix](new-group-without-log-loses-commits.md).

**Cost.** A copy of a running replica needs `callkernel adopt`.

**Test.** `TestUnclosedReplicaWithoutLogFormsNoGroup`.
