# A re-drive fails again on a collected error on which a later step depends

- **Found by:** the model tester `retries`, as a lead.
- **Symptom:** A handler returns the errors of its first and third steps, and the third fails until the first succeeds. With the default retry limit, the run and each re-drive retry only the third.
- **Cause:** The second step [can be the fallback](wrapped-error-retries-replaced-step.md) of the first. A handler with that fallback, whose third step has
  an outage that outlasts the re-drive, saves the same steps and returns the same errors. A retry would charge it twice.
- **Failed attempt:** 0579392 retried both errors, and charged twice.
- **Fix:** The rule of [unlimited retries](../unlimited-retries.md). The first step is retried until the outage ends, so the run needs no re-drive.
