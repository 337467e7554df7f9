# Predates ignored the step that its own deploy had interrupted

- **Found by:** a model tester.
- **Symptom:** The deploy's shutdown interrupted a slow charge. The next release took the new path, and charged again.
- **Cause:** A shutdown stored nothing of the running step.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs.
- **Test:** `TestPredatesCoversStartedStep`.
