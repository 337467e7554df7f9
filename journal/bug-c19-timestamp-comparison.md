# C19: a CURRENT_TIMESTAMP value was less than its own scanned value

**Found by** the model tester `reports`. The model testers `disks`, `regressions` and `remaining` found the forms that the first fixes missed.

**Symptom.** `created_at >= ?` omitted the rows of its first second, `=` found none, and keyset pagination skipped rows.

**Cause.** One time has several texts. Arguments end in `+00:00`, SQLite's own texts are prefixes of that, and SQLite compares bytes.

**Failed attempts.**

- Dropping the suffix would break the stored rows.
- Passing a scanned value back in its own layout no longer matched the rows that earlier releases had stored from it, which defeats a `UNIQUE` constraint.
- Choosing one text by the token beside the parameter made plain ranges right. No text equals all forms, so `=`, `IN` and row values stayed wrong, and
  `x < ?1 OR x = ?1 AND id < ?2` became wrong. An exception for statements with an equality broke their other ranges.
- A collation on each equality gave right results. But no index has it, and an `OR` that contained it was planned as a scan, even with indexable terms beside it.

**Fix.** A statement is compiled separately for each set of time arguments, with its comparisons rewritten (`internal/database/time_comparisons.go`).
A range gets the least or greatest text of the time, and `=` and `IN` get all five. Any other comparison gets a collation in which those are equal, and where it can,
a weaker condition for the index. Stored texts are unchanged. A year outside 0 to 9999 is refused, since it could be neither scanned nor ordered (C24).

The rewrite sees only a parameter that is an operand. Two columns, a time that comes through a subquery, and `ORDER BY` still compare texts. So does a row
of an `IN` list in which two times both have SQLite's form.

**Cost.** `IN` with 1,000 times took 38 ms to compile and run, and with 10,000 1.6 s. `x = coalesce(?, y)` with a time uses no index, and neither does a row value or
`? BETWEEN` inside an `OR`.

**Tests.** `TestTimeComparisonSelectsTheSameRowsAsANumber`, which fails without the rewrite, `TestTimeComparisonSearchesAnIndex` and
`TestTimeArgumentComparesWithEveryStoredLayout`.
