# A cursor by row value skipped the rest of a day

- **Found by:** a model tester.
- **Symptom:** `(day, id) > (?, ?)` over values of `CURRENT_DATE` returned 2 of 5 rows.
- **Cause:** An element of a row value needs the very text that is stored, and a time was bound as `DATE 00:00:00`, which sorts after its date.
- **Fix:** If the argument is a midnight, the statement first runs as two trials, with the date and with the next greater text. If they differ, it has met that
  date, and gets the date as its argument. A refusal was the plan, but the same trials that would find the case also give the right text.
- **Cost and limits:** Such a statement runs three times, and 29 times if it meets a date, since the difference [must recur](random-value-makes-between-miss-midnight.md). One that compares a date column and a timestamp column with midnights gets dates for both, so it still
  mistakes a timestamp at exactly midnight.
- **Tests:** `TestMidnightInRowValueOrBeforeBetweenMatchesItsStoredText`, and `testdata/bugs/sql/row-value-bound-skips-dates`.
