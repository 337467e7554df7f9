# `SELECT id, created_at = ?` is false for the row's own time

- **Found by:** the model tester `queries`, as a gap in c200bfd7.
- **Cause:** That rewrite took each `, x = ?` for an assignment.
- **Fix:** The rewrite [is undone](timestamp-default-removes-index-of-other-table.md), and [one text](../sql-times.md) has since fixed the equality.
- **Test:** `testdata/bugs/sql/time-equality-misses-current-timestamp` has the same comparison.
