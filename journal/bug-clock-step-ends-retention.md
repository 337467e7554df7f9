# A forward step of the clock ends `Retention` early (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `GetStatus` returns `ErrExpired` for a call that has just finished. It happens when the caller's clock steps forward by more than
  `Retention`. Give the call an idempotency key, or take its result in `OnResult`.
- **Cause:** GC measures the age of calls without a key by the wall clock.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/clock-step-ends-retention`, which is expected to fail.
