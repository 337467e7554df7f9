# A failover suspended a run without a deploy

- **Found by:** the model testers `workflows` and `history`.
- **Symptom:** A step on the path of a retried error, or a loop over a map, suspended the run for good.
- **Cause:** Only child steps recorded their executable, so each `Do` of an earlier process could have been renamed.
- **Fix:** Every step records it, and the same executable is never suspected.
- **Cost:** The name of a `Do` that depends on configuration or on a random number is no longer noticed after a restart. It never was in a retry within
  one process. A replaced child still is, unless it may lie on the path of an error (`TestChildThatReplacesSavedOneWithoutDeployIsReported`).
- **Test:** `TestValueStepsInAnotherOrderContinueWithoutDeploy`, `TestStepOnPathOfRetriedErrorSuspendsNoUnchangedHandler`.
