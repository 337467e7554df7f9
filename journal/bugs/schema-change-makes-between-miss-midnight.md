# After a change of the schema, `? BETWEEN` missed a row at midnight once

- **Found by:** a model tester.
- **Symptom:** A cursor by row value repeated a row in the same way.
- **Cause:** That of [the random value](random-value-makes-between-miss-midnight.md): the first trial compiled the statement again, which changed its count of
  steps.
- **Fix:** The same.
- **Tests:** `TestRandomValueOrSchemaChangeIsNoStoredDate`, and `testdata/bugs/sql/schema-change-makes-between-miss-midnight`.
