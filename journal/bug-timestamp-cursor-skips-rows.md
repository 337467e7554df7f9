# Keyset pagination skipped the rows of a `CURRENT_TIMESTAMP` default

- **Found by:** the model tester `disks`.
- **Symptom:** A cursor with a `time.Time` skipped or repeated the rows of its own second.
- **Cause:** `formatTime` chooses the text by the token beside the parameter. Equality and row values got the text with `+00:00`.
- **Fix:** [The rewrite of the equality](bug-time-equality-misses-current-timestamp.md) also covers `(x, id) > (?, ?)` and `x > ?1 OR x = ?1 AND id > ?2`.
  Each gets an inclusive bound on `x`, so the index still gives the range and the order.
- **Cost:** A page with a row value reads all index entries of the cursor's second.
- **Limit:** `ORDER BY` puts the two texts of one second apart. A cursor does not say which one its row had, so it can be wrong within a second that has both.
- **Tests:** `TestTimestampComparisonSelectsTheSameRowsAsANumber`, seen failing without the rewrite, `TestTimestampComparisonUsesItsIndex`, and `testdata/bugs/disks/timestamp-cursor-skips-rows`.
