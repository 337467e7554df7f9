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
- 95ac3b63 rewrote the SQL: `=` became an `IN` of five texts, and other comparisons got a collation and a weaker condition for the index. The rows were right.
  But the planner lost uniqueness, order, and partial and expression indexes, so plain lookups took several hundred times as long. It also renamed result
  columns, and made some valid statements invalid.

**Fix.** In part. A time that bounds a range is bound as its least or greatest text (`internal/database/time_comparisons.go`), and no operator changes.
A column that the SQL text also tests for equality with a time keeps the behaviour of 0579392. A year outside 0 to 9999 is refused, since it could be
neither scanned nor ordered (C24).

Equality, `IN`, row values and `? BETWEEN` needed one text for arguments and for SQLite: [sql-times.md](../sql-times.md).

**Cost.** By reading, a partial index whose condition is a range with the literal text of the argument may no longer match.

**Tests.** `TestTimeComparisonSelectsTheSameRowsAsANumber`, `TestTimeComparisonHasTheQueryPlanOfAString` and `TestTimeArgumentComparesWithEveryStoredLayout`.
