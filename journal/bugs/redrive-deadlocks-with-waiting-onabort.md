# A re-drive deadlocked with an `OnAbort` hook that waited for an ordered call

- **Found by:** the model tester `records`.
- **Symptom:** The compensation was not sent, and the re-drive that held its ordering key did not start.
- **Cause:** The wait graph had no edge from a re-drive to the hook of its failed run.
- **Fix:** `traceFailedRun` has that edge, so the compensation overtakes the re-drive.
- **Cost and limits:** It applies from database format 7, before which a compensation cannot overtake.
- **Test:** `TestCallThatOnAbortWaitsForOvertakesRedrive`.
  That and `testdata/bugs/redrive/redrive-deadlocks-with-waiting-onabort` failed without the fix.
