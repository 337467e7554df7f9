# An undeclared rename repeated a retried step

- **Found by:** a model tester.
- **Symptom:** A deploy replaced a retried `Do` with a child, which charged under its own key.
- **Cause:** The deploy check compared new steps only with saved ones.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs, and suspends the run like a saved one.
- **Cost:** A rollback that lacks a running step now suspends its run too.
- **Test:** `TestReplacementOfStartedStepSuspendsRun`.
