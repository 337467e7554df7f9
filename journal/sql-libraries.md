# An `sql.DB` inside a kernel transaction

**Problem.** GORM, sqlx and goose need an `*sql.DB` that can begin transactions. The guard denied `BEGIN` and savepoints.

| Option | Verdict |
|---|---|
| Treat `Begin`, `Commit` and `Rollback` as no-ops | Wrong: rows that the library has rolled back would commit |
| Let savepoint statements through the guard | Wrong twice. `RELEASE function` would reach the kernel's savepoint, and a call that is made inside a rolled-back savepoint would still be sent |
| One pool for the kernel's lifetime, which finds the transaction in the context | Not built. `gorm.Open` queries with a background context, and a statement with the wrong context would fail far from its cause |
| A pool per transaction function, whose savepoints are renamed and also cover the draft | Chosen |

`database/sql` rolls a transaction back on a goroutine of its own when its context ends. By then the function may have added further calls, and the
draft belongs to the writer. Guarding the draft with a mutex would still leave open which calls the rollback covers. So such a rollback does nothing,
and the open transaction fails the whole function.

`go test -C sqllibraries -bench Insert`, three runs on a busy machine, for 10,000 rows in one `Update`: `Tx` 21 to 25 ms, `Tx.DB` 39 to 44 ms, GORM's
`Create` with its default transaction 652 to 677 ms. One row costs 0.3 to 0.6 ms through each, which is the sync.

## Prepared statements, error codes and BEGIN

GORM keeps each `*sql.Stmt` in a cache that all its sessions share, and `database/sql` refuses a statement in a transaction of another
`*sql.DB`. So `PrepareStmt` needs one pool for all transactions.

| Option | Verdict |
|---|---|
| Keep the pool of `Tx.DB` open, and route by context | The second transaction's `StmtContext` still sees another pool |
| Let `Tx.DB` return one pool | A statement without the function's context, as from sqlx's `Select`, is ambiguous among concurrent Views |
| Lend a pool to one transaction at a time | It works until two Views overlap, and a goroutine that kept the pool would write into another transaction |
| A second pool, `OpenDB`, that finds the transaction in the context | Chosen. It is the option that I first rejected, but beside `Tx.DB` a wrong context is an error at that very statement. The one query of `gorm.Open` is answered from a constant |

A regular expression used to recognize a savepoint statement, and only as a whole text. Now SQLite's authorizer reports every statement of transaction
control and compiles it to nothing, and the script runs it on the function's savepoints. That covers comments, several statements in a text, and triggers.

GORM translates an error by encoding it as JSON and reading `ExtendedCode`. An exported field serves that. A `MarshalJSON` method would also have replaced the
error's text in the output of `slog.JSONHandler`.
