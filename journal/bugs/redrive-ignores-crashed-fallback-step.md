# A re-drive ignored a fallback that a crash had interrupted

- **Found by:** a model tester.
- **Symptom:** The nodes were killed in a child's `Do`, and returned after its timeout. The re-drive paid by card and by transfer.
- **Cause:** Nothing was stored before a step's function returned.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs.
- **Test:** `TestInterruptedStepKeepsOnePath` in `internal/testing/paths`.
