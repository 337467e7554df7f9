# A scanned `CURRENT_TIMESTAMP` default was not equal to itself

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `=` with a `time.Time` found no row of a column whose default is `CURRENT_TIMESTAMP`.
- **Cause:** A `time.Time` argument ends in `+00:00`, and SQLite's own text does not.
- **Failed attempts:** See [bug-c19-timestamp-comparison.md](bug-c19-timestamp-comparison.md). The last one rewrote every comparison with a time, and lost indexes.
- **Rejected:** Replacing the function `current_timestamp` leaves the stored rows wrong, and breaks `= datetime(?)`. The short text alone misses the rows that an argument has stored.
- **Fix:** `internal/database/timestamp_columns.go` rewrites a comparison only if the argument is a whole second, and a column of that name has the default `CURRENT_TIMESTAMP`
  or `datetime(...)`. `x = ?` becomes `x = ? OR x = datetime(?)`, which SQLite plans as two index lookups. No stored text changes, and result columns keep their names.
- **Cost:** A statement with a whole-second argument reads the schema's version. A rewritten equality with `ORDER BY` can sort the rows of that second.
  An `IN` of 10,000 such times took 0.8 s instead of 0.1 s, in one run on a busy machine.
- **Limit:** [Other columns and forms](bug-time-equality-misses-assigned-timestamp.md) still compare texts.
- **Tests:** `TestTimestampComparisonSelectsTheSameRowsAsANumber`, `TestTimestampComparisonKeepsArgumentsAndColumnNames` and `TestTimestampComparisonFollowsSchemaAndArgument`,
  all seen failing without the rewrite, and `testdata/bugs/remaining/time-equality-misses-current-timestamp`.
