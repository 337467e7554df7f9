# The cancel of a call in doubt never reached its run

- **Found by:** a model tester.
- **Symptom:** After the restore of its caller, a charge that was being retried got a committed cancel, and took effect 8 s later.
- **Cause:** The run is on a retired channel, which carries no cancel.
- **Fix:** The caller sends a `LateCancel` with the id of the call every second, to each connected instance of the service, while a run may be open. The late
  result ends the doubt.
- **Cost and limits:** It needs wire version 7 on both sides.
- **Tests:** `TestCancelStopsRunOfRecoveredCaller`, and `testdata/bugs/recovery/cancel-misses-run-of-restored-caller`.
