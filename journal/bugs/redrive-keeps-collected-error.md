# A re-drive fails again on a collected error on which a later step depends (open)

- **Found by:** the model tester `retries`, as a lead.
- **Symptom:** A handler returns the errors of its first and third steps, and the third fails until the first succeeds. With the default retry limit, the run and each re-drive retry only the third.
- **Cause:** The second step [can be the fallback](wrapped-error-retries-replaced-step.md) of the first. A handler with that fallback, whose third step has
  an outage that outlasts the re-drive, saves the same steps and returns the same errors. A retry would charge it twice.
- **Failed attempt:** 0579392 retried both errors, and charged twice.
- **Way forward:** The log names `DeclareAddedStep`. A re-drive succeeds once the handler declares the first step, as the script's control shows.
- **Test:** `testdata/bugs/retries/redrive-keeps-collected-error`, which is expected to fail.
