# The children of an abandoned run were not compensated

- **Found by:** a model tester.
- **Symptom:** Caller and callee were restored, and the caller's backup preceded the sending of the call. After the advised `resolve --state failed`, the
  deposit stayed held.
- **Cause:** The caller told the final state only to the run that its record was bound to.
- **Fix:** An abandoned run is undone if its call ends failed or cancelled and no other run has made an attempt. While a resent call has no attempt, the run
  keeps waiting.
- **Tests:** `TestAbandonedRunIsUndoneIfItsResentCallEndsWithoutAnotherRun`, and `testdata/bugs/recovery/resolved-unbound-call-skips-compensation`.
