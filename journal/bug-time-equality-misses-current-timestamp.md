# A scanned `CURRENT_TIMESTAMP` value is not equal to itself

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `=` with a `time.Time` finds no row. It happens for columns that `CURRENT_TIMESTAMP` has filled. Write `datetime(?)`.
- **Cause:** A `time.Time` argument ends in `+00:00`, and SQLite's own text does not.
- **Fix:** Comparisons with a time argument accept each of its texts. [bug-c19-timestamp-comparison.md](bug-c19-timestamp-comparison.md) has the
  attempts and the cost.
- **Test:** `TestTimeComparisonSelectsTheSameRowsAsANumber`, and `testdata/bugs/remaining/time-equality-misses-current-timestamp`.
