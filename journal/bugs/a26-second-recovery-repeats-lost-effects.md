# A26: a second report repeated the first one's lost effects

**Found by** the model tester `operator`. An operator who followed both reports entered a charge twice.

**Cause.** Peers list their records of every predecessor, and the report did not tell those apart.

**Fix.** Lost effects, extra effects and lost calls of incarnations that the database had already replaced go into the lists `earlier_*`. They are not dropped, since the backup
may precede the operator's corrections. The order of the stored predecessors gives a repeated recovery the same split.

**Cost.** Three more lists in the report.

**Test.** `TestSecondLossListsEntriesOfFirstSeparately`.
