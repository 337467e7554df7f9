# `OnAbort` of an abandoned run never ran

- **Found by:** a model tester.
- **Symptom:** Its call was cancelled, or past its deadline, and was then resolved as `pending`. It ended at once, and the reserved truck was not released.
- **Cause:** The resolution cleared the binding, so the abandoned run left its work to a new run that never started.
- **Fix:** An abandoned run is undone if its call ends failed or cancelled and no other run has made an attempt. While a resent call has no attempt, the run
  keeps waiting.
- **Tests:** `TestAbandonedRunIsUndoneIfItsResentCallEndsWithoutAnotherRun`, and `testdata/bugs/recovery/resent-cancelled-call-skips-onabort`.
