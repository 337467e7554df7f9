# `resolve --state pending` fired a timer, and sent a delayed call, at once

- **Found by:** a model tester.
- **Symptom:** After a restore, the bulk command of the help fired every timer that was due in an hour.
- **Cause:** Clearing the binding of a call also moved its start time to the present, which is right only for a call that was sent.
- **Fix:** A call that was never bound keeps its start time.
- **Tests:** `TestResolvedTimerAndDelayedCallKeepTheirTime`, and `testdata/bugs/recovery/resolved-timer-fires-early`.
