# A lookup by a time argument read most of the table

- **Found by:** the model tester `values`.
- **Symptom:** 0.1 ms became 26 to 320 ms with 200,000 rows.
- **Cause:** 95ac3b63 turned `=` into an `IN` of five texts, or gave it a collation that no index has.
- **Fix:** Only the text of an argument changes now: [c19-timestamp-comparison.md](c19-timestamp-comparison.md).
- **Test:** `TestTimeComparisonHasTheQueryPlanOfAString`, and `testdata/bugs/sql/time-equality-loses-index`.
