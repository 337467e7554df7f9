# Listed single copies started empty beside a restored one

- **Found by:** reading the limits of [an earlier fix](partial-restore-of-listed-instances.md). A model tester reproduced it.
- **Symptom:** The directory's only service listed six single copies and lost every disk. One was restored, and the others answered from empty databases.
- **Cause:** Single copies have no record of the instances that have existed, and empty siblings confirmed each other.
- **Fix and cost:** A new database of such a service [waits for every sibling](restored-instance-starts-last.md), and the restored one fences it.
- **Tests:** `TestEmptyInstancesOfOnlyServiceWaitForSiblingThatKnowsThem`, seen failing without the fix, and `testdata/bugs/recovery/partial-restore-of-single-copies`.
