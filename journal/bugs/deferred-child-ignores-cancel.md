# A re-drive repeated a deferred child after its cancel was confirmed

- **Found by:** the model tester `regressions`.
- **Symptom:** The child and its fallback both charged.
- **Cause:** `Child.ID` returned the call of the failed run, whose outcome a later `Child.Wait` revoked.
- **Fix:** `Child.ID` ends the deferral. A child that its parent's failure cancelled is repeated by a new attempt, and any other keeps its outcome.
  Removing the deferral was rejected by reading: repeating each such child at its `CallChild` charges both a child that lost a `Select` and its fallback,
  which the property test forbids, and keeping each one fails every re-drive that waits for it.
- **Cost:** That fix made [a logged id charge twice](logged-child-id-charges-twice.md), so the use of the id now ends the deferral instead.
- **Test:** `TestCancelAndSignalReachRepetitionOfDeferredChild/cancel`, `TestRedriveKeepsFailureOfDeferredChildWhoseIDWasRead`.
