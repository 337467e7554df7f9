# A drain deleted the steps that a re-drive needed

- **Found by:** a model tester.
- **Symptom:** After the removal of a callee, the re-drive of its failed run was possible only with `--force`, which repeats the charge.
- **Cause:** The drain looked only for the failed calls that the instance had made.
- **Fix:** It is also incomplete while a failed run has steps that no re-drive has inherited.
- **Cost and limits:** The callee cannot tell whether a failed run will be re-driven, so each one needs `--abandon-failed` until `FailureRetention` has passed.
- **Tests:** `TestDrainFailsWhileFailedRunHasStepsForRedrive`, and `testdata/bugs/membership/drain-deletes-steps-of-failed-run`.
