# A run that outlasted the upgrade charged twice

- **Found by:** a model tester, in a check of [started steps](../started-steps.md).
- **Symptom:** A fallback reached `MaxAttempts` under 6209476b, and its run failed after the upgrade. The re-drive charged the card too.
- **Cause:** The run's first attempt under format 9 marked all of its errors as recorded with their starts.
- **Fix:** Each error is judged by whether it was saved under format 9. A re-drive that does not reach the step keeps that fact.
- **Test:** `TestErrorOfEarlierReleaseKeepsDecisionsInRunThatOutlastsUpgrade`.
