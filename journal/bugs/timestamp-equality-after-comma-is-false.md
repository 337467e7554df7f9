# `SELECT id, created_at = ?` is false for the row's own time (open)

- **Found by:** the model tester `queries`, as a gap in c200bfd7.
- **Cause:** That rewrite took each `, x = ?` for an assignment.
- **Fix:** Open. The rewrite [is undone](timestamp-default-removes-index-of-other-table.md), so this is one form of [the open bug in equality](time-equality-misses-current-timestamp.md).
- **Test:** `testdata/bugs/remaining/time-equality-misses-current-timestamp`, which is expected to fail, shows the same comparison.
