# C19 remains for keyset pagination, and a descending cursor now skips rows that 0579392 returned

- **Found by:** the model tester `disks`.
- **Symptom:** Keyset pagination skips rows. It happens with a `time.Time` and a column that `CURRENT_TIMESTAMP` has filled. Write `datetime(?)`.
- **Cause:** `formatTime` chooses the text by the token beside the parameter. Equality, row values and function arguments get the text with `+00:00`.
- **Earlier attempt:** A rewrite of the comparison gave the right rows, but lost indexes, and was undone: [c19-timestamp-comparison.md](c19-timestamp-comparison.md).
  A second rewrite, c200bfd7, [was undone too](timestamp-default-removes-index-of-other-table.md).
- **Fix:** A time is bound in the text of `CURRENT_TIMESTAMP`: [sql-times.md](../sql-times.md).
- **Test:** `TestPlainTimeComparesLikeANumber`, and `testdata/bugs/sql/timestamp-cursor-skips-rows`.
