# A cursor repeated rows of a column with both texts of one second

- **Found by:** the model tester `queries`, as a regression of c200bfd7.
- **Symptom:** Keyset pagination over the ids 1 to 5 returned 4 and 5 four times each.
- **Cause:** The rewritten comparison treated both texts as equal, but `ORDER BY` puts the short text first.
- **Fix:** c200bfd7 [is undone](timestamp-default-removes-index-of-other-table.md). A cursor on a column that SQLite has filled [could still skip rows](timestamp-cursor-skips-rows.md).
- **Test:** `testdata/bugs/sql/timestamp-cursor-repeats-rows`.
