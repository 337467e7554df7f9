# Simulated SQL had the host's clock and random numbers

- **Found by:** the model tester `single-copy`.
- **Symptom:** `datetime('now')` ignored virtual time, and `random()` the seed.
- **Cause:** The VFS kept the default clock, and SQLite's generator belongs to the process.
- **Fix:** A simulated connection gets the scheduler's clock, and its own `random` and `randomblob`.
- **Cost:** None outside the simulator.
- **Test:** `TestSQLHasTheTimeAndTheRandomNumbersOfTheSeed`.
