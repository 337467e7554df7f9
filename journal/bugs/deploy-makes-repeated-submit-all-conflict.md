# A repeated `SubmitAll` was a conflict after a declared rename

- **Found by:** a model tester.
- **Symptom:** It happened while one of its calls was a summary and another was not.
- **Cause:** The repetition resolved only one kind of conflict: by the first payload, or by former fingerprints.
- **Fix:** It resolves both, in either order.
- **Tests:** `testdata/bugs/http/deploy-makes-repeated-submit-all-conflict`, which CI runs.
