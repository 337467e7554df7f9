# An instance's first query waited for the writer

- **Found by:** the model tester `clients`.
- **Symptom:** During a `Migrate`, the first query of an engine did not return, while `View` answered.
- **Cause:** `waitUntilActive` asked the writer once per engine whether the database is active.
- **Fix:** The writer publishes that after each step.
- **Test:** `TestFirstQueryDoesNotWaitForWriter`, which hung without the fix.
