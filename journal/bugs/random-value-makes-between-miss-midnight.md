# A random value made `? BETWEEN` miss a row at midnight

- **Found by:** a model tester.
- **Symptom:** A guarded insert with a random id made a double booking. It was a regression of [the fix for dates](row-value-bound-skips-dates.md).
- **Cause:** Any difference between two trials counted as a stored date.
- **Fix:** The trials are those of the check for suffixed times, whose difference needs a control and must recur 12 times. Copying only half of that check to
  save 26 trials was the mistake.
- **Tests:** `TestRandomValueOrSchemaChangeIsNoStoredDate`, and `testdata/bugs/sql/random-value-makes-between-miss-midnight`.
