# Takeovers, restores and cancels in PostgreSQL

## Problem

Model testers found 17 bugs in `callkernelpg` at 6209476b, most of them through events that operators of PostgreSQL plan for. In the worst ones the kernel took something that it
could only see for something that would last: a visible commit, an equal counter, a missing mapping. The rule is now:

> The kernel sends or forgets a call only after one transaction has checked and rewritten that fact in PostgreSQL, and its synchronous commit has returned in time.
> A pending row that neither the outbox nor the kernel holds is in doubt. No call waits for another's hook, or for a connection whose server is gone.

Release 6209476b refuses any schema version but 1, so no table or index could be required. The options below were compared by reasoning, and only the chosen ones were built.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a repeated delivery wait for the standby? | It rewrites the row (0, 0) of `callkernel_slots` in its own transaction | A separate write can reach the promoted standby. The call's row may be pruned. The relay's row would let a paused node block the relay. A logical message appears in the user's change streams |
| How does a statement end with lib/pq? | It runs on its own goroutine, which is abandoned 1 s after its context | Closing the driver's connection from outside `Conn.Raw` is forbidden by `database/sql` |
| How is a lost host noticed? | `pg_postmaster_start_time()` every 2 s. A change ends all operations | A timeout for a handler's statements would end long transactions |
| How is a restore after the latest batch noticed? | A scan in pages of the primary key, after each change of the server | A batch after each delivery can follow the restore. An index of pending rows would be optional, and so need both paths |
| How does a cancel stop a call that waits in the kernel? | A gate where the call is sent, with the ids of the cancels in the outbox | Cancels that go first in a batch can overtake their own call. Applying them early needs a confirmed write of its own. A later start time rewrites each record throughout an outage |
| How do hooks pass one that waits for a lock? | A `lock_timeout` of 250 ms, except for retries in a quarter of the transactions | A fixed timeout starves a hook behind a long queue of locks. A separate queue for retries drains slowly after a deploy that fixes a hook |
| How does a handler keep its role? | One more statement restores the initial settings | A script of several statements would put the response into the SQL text |

## Wrong guesses

- The first gate compared a time of the `Store` with the node's monotonic clock. Their origins differ, so a `Store` that was opened over 2 s after its node sent nothing. Every
  reproduction passed, since its program opens the `Store` first. Three hanging tests in a slow run under the race detector showed it. `TestGateNeedsNoCommonClockOfStoreAndNode` covers it.
- That gate also [kept the credit of held calls](bugs/held-calls-block-kernel-calls.md), and [never opened behind a slow pooler](bugs/pgbouncer-queue-stops-all-calls.md).
- The first `lock_timeout` replaced a shorter one of the server, such as the simulator's 1 ms.
- The first restoration of a role relied on the order of the columns in a `SELECT`, which PostgreSQL leaves undefined.

## What remains

- If the kernel is restored to an earlier time than PostgreSQL, both equal a pair that has never sent the calls in the outbox. Only the operator's statement tells them apart.
- A call that commits between a restore and the relay's next check is in doubt. `created_at` cannot prove it new, since a `pg_restore` keeps the server's start time.
- Another session's `pg_cancel_backend` makes a commit succeed with only a warning, which `database/sql` does not pass on.

## Assumptions

Checked against the manual of PostgreSQL 15, the documentation of `database/sql` in Go 1.26, and the documentation and source of pgx 5.14.1 and lib/pq 1.12.3.

| Assumption | Source | Result |
|---|---|---|
| The value of `synchronous_commit` at the commit decides | The setting's entry | Holds. `local` waits for no standby, and `remote_write` not for its disk, so both are raised |
| A transaction that writes nothing waits for no standby | "Synchronous Replication" | Holds, and caused both bugs of takeovers |
| A cancel request ends the wait, and the commit succeeds with a warning. A termination sends no result | `SyncRepWaitForLSN` in `syncrep.c` (version 9.6). The tests show the first on 15 | Holds |
| A standby that has a commit has all earlier ones | The same function waits for a position of the log | Holds |
| A statement in `WITH` that modifies data runs once, also if nothing reads it | "WITH Queries" | Holds |
| `ON CONFLICT (column)` fails without a unique index, which `pg_restore` creates after the data | `INSERT`, and the sections of `pg_dump` | Holds. Not run |
| `lock_timeout` applies to each wait for a table or a row | The setting's entry | Holds |
| `current_schema()` is where tables are created | "System Information Functions" | Holds |
| The columns of a `SELECT` are evaluated in order | "Expression Evaluation Rules" | **Not promised.** The statement was changed |
| The end of a context rolls a transaction back | `DB.BeginTx` | Holds, but the rollback can block in the driver |
| The end of a context ends a statement | `pgconn`, "Context Support"; `watchCancel` of lib/pq | Holds for pgx. **lib/pq only sends a cancel request,** and its `Commit` can then return nil |
| Errors have the method `SQLState` | `pgconn.PgError`, `pq.Error` | Holds. With another driver, no error text is escaped |

## Measurements

`BenchmarkCalls` on four cores of a shared machine, three alternating runs. The differences are within the variation between runs.

| | 6209476b | Now |
|---|---|---|
| One at a time, p50 | 20.7, 29.2, 28.9 ms | 21.8, 18.9, 30.6 ms |
| 32 clients with a hook, calls/s | 1,468, 1,479, 1,295 | 1,528, 1,421, 1,314 |
| Without a hook | 1,875, 2,257, 1,741 | 1,948, 1,749, 1,713 |

`TestGuaranteesHoldThroughTakeoversAndRestores` makes about 2,000 calls with each driver, through two takeovers and two restores. It stops the node instead of waiting 30 s for a timeout,
which sends the same cancel request. At 6209476b, a run with pgx had 184 calls in doubt after the takeovers, and the one with lib/pq never finished its calls.

Behind PgBouncer 1.18 with pooled transactions, nine of ten reproductions passed with each driver, among them a rolling upgrade under load. In the tenth, the test program exited
because `Open` returned PgBouncer's error about a server that had just restarted. No takeover was run behind it.
