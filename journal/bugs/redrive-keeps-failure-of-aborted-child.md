# A re-drive kept the error before an aborted child

- **Found by:** a model tester. It was a regression of [started steps](../started-steps.md).
- **Symptom:** Two children timed out, and their hooks undid them. Each re-drive replayed the first timeout.
- **Cause:** The re-drive asked the callees only to avoid a refusal, so the second child counted as an effect.
- **Fix:** It asks whenever an answer could change which steps are replayed.
- **Test:** `TestRedriveRepeatsEachAbortedChildWhoseErrorWasCollected`.
