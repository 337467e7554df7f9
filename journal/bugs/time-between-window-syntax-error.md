# Valid SQL got a syntax error with a time argument

- **Found by:** the model tester `values`.
- **Symptom:** `? BETWEEN x AND lead(x) OVER (...)` always failed.
- **Cause:** 95ac3b63 ended the operand at the function's `)`.
- **Fix:** Only the text of an argument changes now: [c19-timestamp-comparison.md](c19-timestamp-comparison.md).
- **Test:** `TestTimeComparisonSelectsTheSameRowsAsANumber`, and `testdata/bugs/sql/time-between-window-syntax-error`.
