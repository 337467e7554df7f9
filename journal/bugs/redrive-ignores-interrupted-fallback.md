# A re-drive ignored a fallback that was being retried

- **Found by:** a model tester.
- **Symptom:** A run was terminated while the `Do` of its transfer was retried. The re-drive charged the card too.
- **Cause:** The retried step was noted only in the run's record, which the re-drive did not read.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs. It keeps the decisions before it.
- **Test:** `TestInterruptedStepKeepsOnePath` in `internal/testing/paths`.
