# An unsent re-drive of a child counted as an effect

- **Found by:** a model tester, in a check of [started steps](../started-steps.md).
- **Symptom:** A repeated child timed out while its callee was down. The next re-drive was refused, although no charge had committed.
- **Cause:** Only a status could say that a re-drive has no effect. Conversely, a callee that got the cancel before the call said so although the earlier run had one.
- **Fix:** A repeated child whose handler has not started takes the effects of the call that it repeats.
- **Test:** `TestUnsentRedriveOfChildHasEffectsOfFailedCall`.
