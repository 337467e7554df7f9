# Data in PostgreSQL

## Problem

A model tester followed the recipe for an outside database. It took 56 lines of inbox, undo and relay code, and 18 of 22 cancelled calls had already
committed in PostgreSQL and had to be reversed. Its relay depended on `IdempotencyKeyRetention`, and its inbox could never be pruned safely.
[The manual](../docs/postgresql.md) describes the result, package `callkernelpg`.

## A handler's effect

A paused leader can begin its transaction at any later time, so whatever refuses it must stay for ever.

| Option | Why not, or why |
|---|---|
| A row for each call, deleted after a retention | A late attempt inserts it again. That makes G1 depend on a clock |
| The same with a fence for each leader, which pruning raises | Attempts of one leader need tracking in memory too. Under `REPEATABLE READ`, the fence must be locked by every transaction |
| A row that a first transaction inserts, so that a missing row refuses | Two commits in PostgreSQL and one more in the kernel, and the rows of abandoned attempts need pruning again |
| **Slots with sequence numbers** | The commit of `DisableCancel` lends the run a slot, and the final commit returns it. The transaction raises the slot's number. No further commit, and no pruning: 7,000 calls left 192 rows |

An error of the handler is not enough to fail the call, since another attempt may commit. So each error is followed by one statement that waits for the
slot's row, and either finds the response or voids the ticket. The same statement decides an ambiguous `COMMIT`. The next attempt takes a new ticket.

`terminate` would have failed a run that had committed. A refusal for all such runs would leave none that can end a broken handler. Since a voided ticket is
returned at once, the refusal applies only while a ticket is out. Enabling cancels again at that point was not tried: the protocol treats `DisableCancel` as final.

## Calls

| Option | Why not, or why |
|---|---|
| `Submit` with the row's id as the idempotency key | The key expires, so a relay that is paused for a day repeats the call |
| A cursor over the outbox's serial numbers | It skips a transaction that commits after a later one |
| A relay on each instance, with a share of the rows | Small batches, 64 pollers, and no order of calls across instances |
| **Numbered batches, at one instance** | PostgreSQL forms a batch from the visible rows, and the kernel commits it with its number. One counter on each side refuses a repetition. It relayed 40,000 waiting calls in 2.5 s, several times what the handlers finish |

A cancel is a row of the outbox too. As an update of the call's row, it would make the relay wait for the application's transaction.
Results go through a table of the kernel, because a finished call can expire during an outage of PostgreSQL. `database/sql` has no `LISTEN`, so the relay polls.

The counters also reveal lost commits on either side. The calls concerned are then in doubt, and are not sent again.
[Later work](postgresql-confirmed-writes.md) covers takeovers and restores.

## Assumptions about PostgreSQL

| Assumption | Checked by |
|---|---|
| An upsert waits for an uncommitted row with its key, and then sees it or fails with a serialization error | PostgreSQL's isolation test of `ON CONFLICT`, and a test at each of the three levels |
| The value of `synchronous_commit` at the commit decides, and `SET LOCAL` can change it | The documentation of that setting, and a test that reads it back |
| `idle_in_transaction_session_timeout` frees the locks of a silent client | A test |

## Measurements

Three cores of an AMD EPYC virtual machine ran six nodes with three replicas, PostgreSQL 15 with synced commits, and the clients. Other work shared the disk.
Each call goes from a transaction in PostgreSQL to an effect there, and its result back.

| `go test ./callkernelpg -run - -bench Calls` | Result |
|---|---|
| One call at a time | p50 20 ms, p99 44 ms |
| 32 clients, without a hook | 1,600 and 1,680 calls/s |
| With a hook | 560 and 630 calls/s at first, and then 1,260 |

The first statement that wrote a result joined a JSON list to the table. PostgreSQL had cached its plan while the table was small, and read 266 pages for each call instead of 10.
A request and a response of 4 MB take 0.5 s.

`TestGuaranteesHoldUnderFaults` pauses and kills each node, crashes the server, and breaks 1% of the commits. With `-fault-rounds 3`, it checked 4,851 done, 1,899 cancelled and 249 failed
calls, without a violation. The tests detect eight removed checks.

One test hung once in 20 runs under load. Its own connection had read the response that it dropped, in a race with the driver's background reader.
The fixture now drops it in the driver's own read, and four runs of the package without the simulator, under the race detector and load, had no hang.

The package has 1,360 lines, and the kernel gained 160. Other calls run one more comparison, and only while their backlog is full.

## In the simulator

A model of PostgreSQL would have replaced the statements, and their row locks and conditions are the protocol. So `TestGuaranteesHoldInTheSimulator` uses a real server. A driver runs each
statement on the simulator's thread, between two virtual delays. It loses requests and responses, applies commits up to 20 s late, ends all transactions, and pauses the node between
two statements, on top of the simulator's own faults. The package only had to take its tasks and timeouts from the kernel's scheduler. Four runs of the same seeds had equal counts of all events.

A statement must not block that thread, so it has a `lock_timeout` of 1 ms and is repeated. It then has a new snapshot, where a real one would recheck the locked row. That path,
`MaxTransactions`, and a server that really crashes remain with the tests on real processes.

A seed takes about 2 s. Seven of eight planted bugs failed within 15 seeds: a reusable ticket, no settlement, a settlement that does not void, a stale relay that forms a batch, a repeated result,
a cursor over positions, and an ignored error of `COMMIT`. A kernel that accepts a repeated batch passed 40 seeds, probably because a relay reads the cursor first, and a deposed one cannot commit.
