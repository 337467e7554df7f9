# C20: a `?` beside a `?N` was misnumbered

**Found by** the model tester `reports`.

**Symptom.** In a later statement it took an earlier argument. `?` before `?1`, and `$3` before `?1`, even shared one value.

**Cause.** The numbers came from SQLite, which sees one statement and merges parameters whose numbers coincide in it.

**Fix.** `extractPlaceholders` finds the parameters of the whole text, and renumbers them for each statement.

The first version gave each occurrence its own `?`. The model tester `disks` found that a compound `ORDER BY` then no longer matched its column, and that a
large `INSERT` exceeded the limit of parameters (`repeated-parameter-refused`). Repeated parameters share a number again.

**Cost.** One scan of each text that is not cached. A result column that is a bare parameter is named by its new number.

**Test.** `TestParametersAreNumberedAcrossStatements`.
