# A re-drive overtook the second call of a compensation

- **Found by:** the model tester `workflows`.
- **Symptom:** The release that an `OnResult` hook had called ran after the new hold.
- **Cause:** Only the calls of `OnCompensate` and `OnAbort` themselves were in the compensation index.
- **Fix:** The calls and timers of their `OnResult` and `OnFire` hooks inherit the entry, which lasts until the hook has committed. Still not
  awaited: a call that the handler of a compensation makes without waiting for it. Its record is in another database.
- **Cost:** A re-drive also waits for such a timer. Timers and delayed hooks need format 7.
- **Test:** `TestRedriveWaitsForCallThatResultHookOfCompensationMakes`.
