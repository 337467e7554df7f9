# A wait returned `unknown_call` for a call that then took effect

- **Found by:** the model tester `handoff`. A regression of [5943fd2f](wait-outlasts-removed-instance.md).
- **Symptom:** The directory omitted an instance for 3 s while its node was down. `WaitAt` ended with `unknown_call`, and the charge committed afterwards.
- **Cause:** A node cannot tell an omission from a removal, but its error denied the call.
- **Fix:** A request that waits for such an instance ends with `commit_unknown`.
- **Limit:** By reading, a new request searches only the listed instances, so during the omission it still gets `unknown_call`, as before 5943fd2f. No fix was attempted.
- **Tests:** `testdata/bugs/shards/brief-omission-ends-wait`, and `TestWaitAndCancelEndWithRemovalOfInstance`, which required the former code and now requires this one.
