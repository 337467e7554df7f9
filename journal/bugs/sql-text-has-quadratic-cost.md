# The cost of an SQL text was quadratic

- **Found by:** a model tester. One text of 60,000 `INSERT` statements blocked the only writer for 13.6 s, against 0.9 s for separate statements.
- **Fix:** The text is copied to SQLite once, a finished statement of an uncached text is closed at once, and names, columns and `CASE` are found without a search.
- **Test:** `TestCostOfTextIsLinear`. These are its CPU times for one text, in one run each:

| Text | Cause | Before | After |
|---|---|---|---|
| 16,000 statements of 500 bytes | Each scanned and copied the rest of the text | 3.88 s | 0.23 s |
| 24,000 statements that change the schema | The same, and SQLite visits every open statement | 4.88 s | 0.53 s |
| One statement with 16,000 names | Two linear searches per name | 1.06 s | 0.03 s |
| 16,000 statements with a name each | The same | 1.31 s | 0.08 s |
| 16,000 ranges and equalities with times | Also a search of all equalities per range | 5.76 s | 0.44 s |
| A `CASE` with 8,000 times | A search for its `CASE` and `END` per time | 4.16 s | 0.04 s |
