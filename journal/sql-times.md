# One text for SQL times

## Problem

A `time.Time` argument ended in `+00:00`, and `CURRENT_TIMESTAMP` does not. SQLite compares bytes, so a scanned time did not equal its own row, and
keyset cursors skipped or repeated rows. [Five attempts](bugs/c19-timestamp-comparison.md) and [a sixth](bugs/timestamp-default-removes-index-of-other-table.md)
kept both texts and changed the comparison. Each gave wrong rows or lost an index, with lookups up to 1,000 times as slow.

## Decision

An argument has SQLite's own text. A fraction is padded to three digits, so that it also equals the modifier `'subsec'`, except at a whole second.
Stored rows must match later arguments, so each database has one text. The table `callkernel_plain_times` says which.

| Option for existing rows | Why not |
|---|---|
| Change the text for every database | Each lookup by time would miss the old rows, and `UNIQUE` would admit a time twice |
| Strip the suffix from every text | A string argument leaves the same bytes as a time, and may be signed or compared with a string |
| Convert `DATETIME` columns at the upgrade | Times in `TEXT` columns and in JSON would stop matching. The rewrite would block the writer for an unbounded time that nobody chose, and can violate a constraint |
| The flag in the meta record | A `View` would have to decode that record in its snapshot. A table follows rollbacks, snapshots, replicas and backups by itself |

So the flag is set with format 8 only if a search finds no text with the suffix, in a database of at most 16 MiB. That covers every new database.
Otherwise the application calls `ConvertTimes`, which refuses until each ambiguous column is listed. b445def9 cannot open format 8, so it never
writes the suffix into a converted database.

Three traps of the rewrite have tests. Triggers would record it as a change, so they are disabled. `ON CONFLICT REPLACE` would delete a row that has
the other text of the same time, so it uses `OR ABORT`. A `CHECK` can compare two times, so all columns of a row change at once.

## A wrong guess

The choice of a least or greatest text for the bound of a range looked deletable. It is not: `day >= ?` at midnight must include a value of
`CURRENT_DATE`, as it did before, and unconverted databases need it too. Equality with `CURRENT_DATE` still needs `date(?)`, since no text equals both a
date and the `CURRENT_TIMESTAMP` of its midnight.

## Unconverted databases

They keep the suffix, so their equality with a value of SQLite is wrong. A statement that makes such a comparison is refused. The question is how to find it.

| Option | Why not |
|---|---|
| Refuse each equality with a whole second | It stops every program that looks its own times up, and `ConvertTimes` is not available before format 8 |
| Refuse it for columns with the default `CURRENT_TIMESTAMP` | It stops programs that always pass that column, and misses `SET updated_at = CURRENT_TIMESTAMP` |
| Refuse it if the column has the other text of that time | Exact, but the search scans the table unless the column leads an index. Two earlier fixes were undone for that cost |
| Sample the first and last row of the column | It needs the column of each comparison, through views and aliases, and misses a column with both texts |

The statement itself is the search. It runs once with SQLite's text, and once with that text and a space, which equals nothing and sorts directly after it. Only a value with
SQLite's text tells the two apart, so different rows, changes or counts of instructions prove the comparison, for any syntax and with the statement's own plan.
A third text (two spaces) discounts columns that merely return the argument, and a run with the suffix discounts SQL that removes it itself.
Up to 16 parameters are tried singly, since `due_at = ? AND created_at = ?` needs the suffix in one and not in the other. Beyond that, only the alternatives of one list share a trial. Groups of adjacent parameters came first, and a model tester found a miss in them. It also found that `nullif` executes no other instruction, so a trial counts `NULL` values.

A write runs in a savepoint. Two traps have tests: its rollback aborts open queries if the transaction has changed the schema, and it leaves `last_insert_rowid()` and `changes()` changed.
A difference must recur 12 times. A search of the statement for `random()` came first: it missed a view or a default with it, which refused 5 of 40 right statements, and hid `sum(at = ?), random()`. A trial reads the whole result, also if the caller then reads one row.

## Cost

About 300 lines, of which 230 are the conversion, and none deleted. In an unconverted database, a function that binds a time reads `sqlite_schema` once.
A connection that has seen the flag reads nothing.
The refusal adds 200 lines. In an unconverted database, a whole second as an argument raises an indexed lookup from 1.4 to 7.2 µs, and an insert from 1.5 to 12.5 µs (`BenchmarkSuffixedTimeArgument`).
