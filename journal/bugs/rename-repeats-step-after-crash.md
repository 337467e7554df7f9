# A rename repeated a step that a crash had interrupted

- **Found by:** a model tester.
- **Symptom:** The nodes were killed in a `Do`, and restarted with a release that charges in a child. Both charged.
- **Cause:** Nothing was stored before a step's function returned.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs.
- **Test:** `TestInterruptedStepKeepsOnePath` in `internal/testing/paths`, whose provider deduplicates by step name.
