# Migrations, and what can block or exhaust an instance

## Problem

Ordinary use of the service's own SQL lost rows, took minutes or used unbounded memory. Single runs of the benchmarks in
`limits_benchmark_test.go`, on a busy AMD EPYC virtual machine:

| Case | `79e4adc` | `294e22d` |
|---|---|---|
| 10,000 and 50,000 updates with a trigger, under a savepoint | 0.11 s; 2.9 s | 0.11 s; 0.56 s |
| `CREATE INDEX` on 5 million rows | 25 s, 647 MiB | 13 s, 89 MiB |
| Rebuild of that table | 5.7 s, 37 MiB | 6.2 s, 56 MiB |
| Ending 10,000 and 50,000 waits on one call | 0.65 s; 138 s | 0.18 s; 0.80 s |

The first two came from `temp_store = MEMORY`, which had been chosen because a container may have no writable temporary directory. Temporary
files now lie beside the database. The last came from a singly linked list that each removal rebuilt.

## Migrations

`DROP TABLE` runs an implicit `DELETE`, which fires `ON DELETE` actions, and `PRAGMA foreign_keys` has no effect inside a transaction.

| Option | Verdict |
|---|---|
| Tell users to migrate with another connection before `Open` | It bypasses the guard, the simulator and replication |
| Give the migration a batch of its own, with the pragma around it | It needs a second kind of batch in the writer |
| Switch enforcement with `SQLITE_DBCONFIG_ENABLE_FKEY` around one function | Chosen. The pragma is refused in a transaction to protect the count of deferred violations, which the kernel already requires to be zero between functions |

`foreign_key_check` reads every child table, and services migrate at each start, so it is skipped if neither the schema version nor the change
count has moved. It misses a dangling reference from an empty table, which renaming the old table first leaves, so that has its own query.

The refusal in `Update` looks at the schema and not at the rows, so that a faulty script fails on a developer's empty database. A cached
`DROP TABLE IF EXISTS` is compiled again by SQLite alone, past the guard's check of the whole statement, so texts with `DROP` are not cached.

## Views

Views had no hard limit, because the outer ones of a nested pair can hold every slot. Admitting one more whenever nothing has ended for a
while does not help: a queue in order of arrival admits further outer ones. Each depth of nesting now has its own queue with 64 slots. The depth
comes from the context, or from the stack if the function did not pass its context on.

## A function that does not return

Go cannot end a goroutine, and the function may still use its transaction, so the kernel can only report it. A timer per function would be
paid by every call. Instead an alarm samples a pointer once a second, and only after a function has started. Liveness fails after ten equal
samples. A migration is exempt, since a restart would repeat it for ever. So is a commit, which may rightly wait through a partition.

`Shutdown` cannot simply return when its context ends, because programs pass it an ended context to mean "at once", and then reopen the
database. It returns early only if one function spans two samples 100 ms apart, or after 5 s.

## Readiness

A new instance is `unconfirmed` until a peer answers, and was not ready meanwhile, so an ordered start never reached the second instance. It
commits in that mode, and its calls wait as they do for any peer that is down, so it now counts as ready. The documented manifest also
starts pods in parallel, for instances that need a peer before they can commit. That manifest has not been run on a Kubernetes cluster.
