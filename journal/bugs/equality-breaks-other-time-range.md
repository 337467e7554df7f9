# C19 returns if an equality on another column has the same time as the range's bound

- **Found by:** the model tester `regressions`.
- **Symptom:** A time range omits rows of `CURRENT_DATE`. It happens when the statement also tests that time for equality. Write `date(?)`.
- **Cause:** `testsEquality` (database/values.go, 6f2ef58) compares only the values of the arguments. Any `=` with an equal time gives the lower bound
  the long text.
- **Fix:** Only an equality on the same column does so. [c19-timestamp-comparison.md](c19-timestamp-comparison.md) has the
  attempts and the cost.
- **Test:** `TestTimeComparisonSelectsTheSameRowsAsANumber`, and `testdata/bugs/sql/equality-breaks-other-time-range`.
