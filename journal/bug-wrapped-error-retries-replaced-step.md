# A step is retried although its fallback has charged, if the handler wraps its error (open)

- **Found by:** the model tester `replays`.
- **Symptom:** A step is retried although its fallback has charged. It happens when the handler later returns an error that wraps the step's. Do not
  wrap an error that a fallback has handled.
- **Cause:** Returning an error asks for a retry of its step (P77). No record tells a fallback from an alert, so keeping the error would bring back
- **Fix:** Open. See [bug-b29-admitted-faults.md](bug-b29-admitted-faults.md).
- **Test:** `testdata/bugs/replays/wrapped-error-retries-replaced-step`, which is expected to fail.
