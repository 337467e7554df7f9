# C20: a `?` beside a `?N` was misnumbered

**Found by** the model tester `reports`.

**Symptom.** In a later statement it took an earlier argument. `?` before `?1`, and `$3` before `?1`, even shared one value.

**Cause.** The numbers came from SQLite, which sees one statement and merges parameters whose numbers coincide in it.

**Fix.** `extractPlaceholders` finds the parameters of the whole text, and gives SQLite a plain `?` for each occurrence.

**Cost.** One scan of each text that is not cached. A result column that is a bare parameter is named `?`.

**Test.** `TestParametersAreNumberedAcrossStatements`.
