# sql, backup and repair for a whole service

**Problem.** A backup took one local file per command. No command read a service's own tables. After a wrong `DELETE`, the only procedure was to roll the
instance back, which lost 447 of 2,220 bookings in a trial.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Transport | Frames with heartbeats and a checksum, so `--timeout` bounds silence and not the work | JSON pages: each would have another snapshot, and JSON loses blobs and the storage class |
| Snapshot | An empty `View` confirms the leader, and then a connection of its own reads. It ends with the kernel, since a follower applies nothing while it is read | A long `View`: a due checkpoint pauses new Views behind it |
| Rows | The client stores them in unnamed files, and prints after the last instance | Printing at once: a pager would hold snapshots, a failover would repeat rows, and a failure would leave a shorter answer |
| Backup | Pages from `sqlite_dbpage`, checked and marked at the client | A copy on the node first, which can fill its disk |
| Repair | `ATTACH` with `mode=ro&immutable=1` in a migration, and `DETACH` after its transaction | An `Update`: 256 MiB at most, the liveness check fails after 10 s, and `INSERT OR REPLACE` cascades into child rows |
| Once | A row with the hashes of script and copy, in the script's transaction. The same script with another copy needs `--again` | The script's hash alone, which silently skips next month's repair; both hashes without the refusal, which applies twice after a second restore |
| A foreign copy | Its incarnation must be the instance's or a predecessor | The name, which a test environment has too |
| Row counts | SQLite's pre-update hook | `changes()`, which misses triggers and the deletions of `REPLACE` |
| `--yes` | A dry run on all instances first, with a second upload | Keeping the copies on the nodes between both, which needs room for the whole service |

An application's write is never interrupted, since SQLite then rolls back the whole batch. A repair starts its batch, so its timeout may.

**What failed.** The authorizer was meant to hide the copy from later functions of the batch by its schema name, but SQLite passes none for `SELECT count(*)`.
The first temporary files had names, and outlived `| head`. The engine replaces a function's error with that of the rollback, so the timeout first read as
`transaction_aborted`. The testbed first reused its client after the loss, whose 250 ms of cached leaders sent a recovery to a node without a replica.

## Figures

3 nodes with 3 replicas, 200 calls a second (p99 of 3 to 5 ms when idle). Nodes and command share 3 cores, with files on tmpfs and no TLS. One run each.

| | 64 instances, 3.2 million rows, 367 MiB | p99 of calls | 1 instance, 8 million rows, 902 MiB | p99 of calls |
|---|---|---|---|---|
| `sql`, `count(*)` | 0.4 s | 39 ms | 0.8 s | 10 ms |
| `sql`, all rows as CSV, JSON, table | 4.7, 6.5, 10.5 s | 17 ms | 12, 18, 26 s | 8 ms |
| The same with a path for plain ASCII, and without the calls | 3.2, 3.8, 6.7 s | | | |
| `backup` | 1.2 s | 20 ms | 2.4 s | 11 ms |
| `repair --dry-run`, 1% of the rows | 2.4 s | 114 ms | 9.3 s | 4.1 s |
| `repair --yes` | 4.4 s | 97 ms | 18.7 s | 4.2 s, and 5.4 s while the followers apply it |
| Its repetition | 0.5 s | | 0.9 s | |

The command took at most 56 MiB. A backup with a node that was paused meanwhile took 5.7 s. After three interruptions, a script had run once on each of 64 instances.

`testbed run restore`, with seed 1 for 60 s and seeds 2 to 8 for 12 s: no violation, a lag of 1.0 to 2.1 s, a restore in 6.2 to 8.0 s that missed 0.5 to 1.0 s,
and 135 to 559 reported calls. It has an application of its own, like `freight`: the workload's checker has no notion of deleted rows.
