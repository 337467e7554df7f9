# A forward step of the clock ends `Retention` early

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `GetStatus` returns `ErrExpired` for a call that has just finished. It happens when the caller's clock steps forward by more than
  `Retention`. Give the call an idempotency key, or take its result in `OnResult`.
- **Cause:** GC measures the age of calls without a key by the wall clock.
- **Fix:** From format 7, segments age on the retention clock, as keys and failures already did. So does `RejectionTimeout`, which a step of 15
  minutes ended at the next rejection (a lead of the model tester `single-copy`). At the upgrade, that clock continues from the wall time of the last
  commit, and no longer from that of the process's start.
- **Cost:** Downtime counts towards neither period, and a crash of an idle instance extends `Retention` by up to 16 minutes. `RetentionBytes` still
  bounds the size.
- **Test:** `TestForwardClockStepDoesNotEndRetention`, `TestForwardClockStepDoesNotEndRejectionTimeout`, and
  `testdata/bugs/calls/clock-step-ends-retention`.
