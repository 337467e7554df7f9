# A `CURRENT_TIMESTAMP` default slowed lookups in other tables

- **Found by:** the model tester `queries`, as a regression of c200bfd7.
- **Symptom:** Indexed lookups with a whole-second `time.Time` took over 1,000 times as long at 200,000 rows.
- **Cause:** c200bfd7 rewrote comparisons of columns with that default, and chose the columns by name alone. The rewritten forms use other indexes.
- **Fix:** c200bfd7 is undone. A restriction to the column's own table was not attempted: it would leave that table slow, and [its cursor wrong](timestamp-cursor-repeats-rows.md).
- **Cost:** [Equality](time-equality-misses-current-timestamp.md) and [cursors](timestamp-cursor-skips-rows.md) on such columns were open again, until [the text changed](../sql-times.md).
- **Test:** `testdata/bugs/sql/timestamp-default-removes-index-of-other-table`.
