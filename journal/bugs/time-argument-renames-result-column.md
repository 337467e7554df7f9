# Rewritten SQL appeared in the names of result columns

- **Found by:** the model tester `values`.
- **Symptom:** `sum(slot > ?)` had another name with a time argument.
- **Cause:** SQLite names a column without an alias by its text.
- **Fix:** Only the text of an argument changes now: [c19-timestamp-comparison.md](c19-timestamp-comparison.md). A renumbered parameter, as in `SELECT :name`,
  also gets its spelling back in the name.
- **Test:** `TestResultColumnIsNamedByItsOriginalText`, and `testdata/bugs/sql/time-argument-renames-result-column`.
