# After a scale-down, a rebooted single copy waited for the removed nodes

- **Found by:** the model tester `tools`. It was a regression of [the fix for a voter that had left and returned](image-ignores-returned-voter.md).
- **Symptom:** A service from DNS with one copy shrank from 5 pods to 3. Within 13 s a remaining pod was killed, and it returned in a new container. Its 3 instances ran nowhere, and `callkernel status` asked for `force`.
- **Cause:** A sole voter without a restart proof took any change of a departed node's entry for a possible return. The ordinary step from `leaving` to `dead` is such a change.
- **Fix:** The entry of a departed node keeps the version at which that departure began (`DepartureVersion`), and a return resets it. The sole voter compares that.
- **Cost:** An optional field in the membership record, written only once every node reads format 7, since 0579392 would drop it. Until then the old wait remains.
  An old image no longer waits for a node whose return every node on its side of a partition has missed. Those have the same records as in this scale-down.
- **Tests:** `TestSoleVoterDoesNotWaitForNodesThatWereLeavingInItsRecord`, seen failing without the fix, `TestDepartureVersionLastsUntilNodeReturns`, and `testdata/bugs/membership/scale-down-blocks-rebooted-single-copy`.
  `TestImageOfSoleVoterWaitsForVoterThatHadLeftInItsRecord` still passes.
