# A re-drive replayed every error of a loop over one step

- **Found by:** a model tester. It was a regression of [started steps](../started-steps.md).
- **Symptom:** A handler repeated a `Do` under one name after `MaxAttempts`. No re-drive ran it again.
- **Cause:** The start of the second iteration is an effect after the first error, and one step holds both errors.
- **Fix:** The re-drive removes the last error. Removing all would repeat the first iteration, although the second may have paid another provider.
- **Test:** `TestRedriveRepeatsOnlyLastIterationOfLoopOverOneStep`.
