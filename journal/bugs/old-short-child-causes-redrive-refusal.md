# A short child of 6209476b caused a refusal

- **Found by:** a model tester. It was a regression of [started steps](../started-steps.md).
- **Symptom:** After a compensated hold, a short child had expired. After the upgrade, the re-drive was refused.
- **Cause:** The caller cannot tell a short handler from a long one that was stopped in a `Do`, and the callee answered "unknown" without a failed run.
- **Fix:** The query names the method, and the callee reports a short handler. That counts only if the child's status had reported no effect. The refusal stays while the callee has no format 9.
- **Test:** `TestExpiredChildOfEarlierReleaseHasNoEffectIfItsHandlerIsShort`.
