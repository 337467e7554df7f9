# A time that SQL has assigned is not equal to its scanned value (open)

- **Found by:** reading, as the limit of [the fix for defaults](bug-time-equality-misses-current-timestamp.md), and confirmed on a real process.
- **Symptom:** `=` with a `time.Time` finds no row. It happens for `CURRENT_DATE`, and for `CURRENT_TIMESTAMP` in a column without that default.
  With the default, it remains for an argument inside an expression, `? BETWEEN`, and a row value in which the time is not first. Write `datetime(?)` or `date(?)`.
- **Cause:** The schema does not show which text such a column holds.
- **Attempt:** A rewrite for every column gave the right rows, but lost indexes, and was undone: [bug-c19-timestamp-comparison.md](bug-c19-timestamp-comparison.md).
- **Test:** `testdata/bugs/remaining/time-equality-misses-assigned-timestamp`, which is expected to fail.
