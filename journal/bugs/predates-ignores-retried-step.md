# Predates ignored a step that was being retried

- **Found by:** a model tester.
- **Symptom:** A provider's responses were lost. A deploy replaced that step behind `Predates`, and the run paid on both paths.
- **Cause:** A retried error left no step, so the replay saw a run that had not reached the change.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs. A retry that release 6209476b has noted in the run's record is converted into one.
- **Test:** `TestPredatesCoversStartedStep`, `TestInterruptedStepsOfEarlierReleaseBecomeStartedSteps`, and `testdata/bugs/upgrades/runs-of-6209476b-charge-once`.
