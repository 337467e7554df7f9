# `? BETWEEN first_day AND last_day` missed the last day

- **Found by:** a model tester.
- **Symptom:** A scanned date that was passed back matched no row.
- **Cause:** That of [row values](row-value-bound-skips-dates.md): the operand is compared in both directions.
- **Fix:** The same.
- **Tests:** `TestMidnightInRowValueOrBeforeBetweenMatchesItsStoredText`, and `testdata/bugs/sql/time-between-dates-misses-last-day`.
