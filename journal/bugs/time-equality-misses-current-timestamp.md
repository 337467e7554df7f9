# A scanned `CURRENT_TIMESTAMP` value is not equal to itself

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `=` with a `time.Time` finds no row. It happens for columns that `CURRENT_TIMESTAMP` has filled. Write `datetime(?)`.
- **Cause:** A `time.Time` argument ends in `+00:00`, and SQLite's own text does not.
- **Earlier attempt:** A rewrite of the comparison gave the right rows, but lost indexes, and was undone: [c19-timestamp-comparison.md](c19-timestamp-comparison.md).
  A second rewrite, c200bfd7, [was undone too](timestamp-default-removes-index-of-other-table.md).
- **Fix:** A time is bound in the text of `CURRENT_TIMESTAMP`: [sql-times.md](../sql-times.md).
- **Refused** in a database of an earlier release until `ConvertTimes`: `testdata/bugs/upgrades/unconverted-time-equality-misses-row`.
- **Test:** `TestPlainTimeComparesLikeANumber`, and `testdata/bugs/sql/time-equality-misses-current-timestamp`.
