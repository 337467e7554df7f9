# Large commits

## Problem

At b70e4a4, rebuilding a table of 680 MB took 12 attempts and 17 elections, at 5 GB per node. Five places held the whole change: the capture, Raft's memory
log, the node's log batch, the log's replay at a start, and the follower's assembler. The leader also compressed and proposed it under the node's mutex, so no
heartbeat left. A table of only 100 MB costs 800 to 970 MiB per node there, and the other instances a p99 of 2 to 4 s.

## Options

Only the last was built. The others failed on paper.

| Option | Judgement |
|---|---|
| Several SQLite transactions | Not atomic, and the library cannot split a user's statement |
| Send a snapshot of the result, then a small entry | Copies the whole database for any large commit, and an entry would count as stored on a follower that lacks its data |
| Replicas apply each part to a staging file, the log is trimmed, and a final entry applies the file | The staging file becomes replicated state: snapshots must carry it, and a follower that installs one midway would acknowledge a final entry whose parts it lacks. Nodes of b70e4a4 could not take part |
| Write the new pages past the end of the database, as ordinary commits | Needs no file, but an `UPDATE` of existing pages still does, and SQLite's checkpoint truncates the file |
| Leave the data in the node's log, and keep offsets in memory | A rotation repeats every unapplied entry, which is quadratic. Without rotations, the other groups' entries accumulate |
| **Keep the entries as they are, and store their data in a file beside the log** | Raft's safety argument is unchanged, since a part is synced before its acknowledgement. No message changes, so mixed versions work. CockroachDB calls this sideloading |

## Decisions

- **Two passes over the pages.** The format of the changes begins with the final checksum, and followers of b70e4a4 require that. The first pass is the usual
  encoding, which drops its output beyond four slices.
- **One slice at a time.** The wait for a slice is the wait for a commit, so it needed no second mechanism, and it bounds what another group's commit queues behind. It
  limits a large commit to 2 MiB per round trip and sync.
- **Raft gets placeholders of the true length,** so its window counts bytes correctly for a follower that catches up. A task reads the parts without the mutex.
- **A follower writes slices in place,** once the last is committed. That is the existing rule that a replay repairs any mixture of versions.
- **Abandoned parts become empty entries** when a later term or first part commits. The alternative was to search for a last part before each slice is applied.
  A leader whose writer has given up proposes an empty first part, since a full disk may see no further commit.
- **Large writes are synced every 4 MiB,** in the WAL, the checkpoint and the follower, so that no sync of gigabytes delays the log's. That gave the leader's file two
  tasks that sync it. Linux reports a lost write to only one of them, so they exclude each other and a failure is permanent. The gain was not measured by itself.
- **A migration starts with an empty WAL and its own batch.** Otherwise its database cannot be synced up to the previous commit, and the node's log cannot rotate for minutes.
- **The limit of a function is 256 MiB of pages.** It began at 512 MiB. On a saturated machine that refusal took 24 s, which exceeds the 10 s after which the
  health check fails. It is counted as pages enter the WAL, so one endless statement is stopped too. SQLite then rolls the transaction back, and the existing rerun
  leaves the function out.

## What the checks missed at first

The mutation that applies abandoned slices passed 2,000 seeds, because the simulated database buffered slices and a first slice discarded them. It now
refuses another change after an incomplete one, and seed 13 detects the mutation. The first check that part files disappear allowed 2 s, which a change that was still
under way exceeded; it now waits for the condition. A mutation of the second pass survived `lost-machines`, which drew its own replication limits and so
never sliced a commit. Even slices of 512 bytes occurred in only one of six seeds, since most commits there are smaller than 2 KB.

Slices of 256 bytes in `failover` then failed 4 of 600 seeds, all on bounds of time. In two, the disk stalled during a sync of the WAL. A stall is detected only
through the log, which was idle, so the instance stayed on that node. A leader now writes to its log on each tick during such a sync. Giving the instance up after one slow
sync of the WAL would instead abort a long migration on a busy disk. In the third, one sync of 20 s outlasted the fault that began it, and in the fourth a handover
exceeded 250 ms, probably because each of its commits took several round trips. After the fix, none of 800 seeds exceeded a bound. Those bounds describe ordinary
commits, so the scenario keeps the default size.

## Measurements

`go run ./internal/testing/bench/migration`: three processes on one virtual disk of an AMD EPYC, 6 instances, a table of 2 GB of random values, and 100 updates a
second on each other instance. Other work kept the 32 cores and the disk busy.

| Load average | `Migrate` | On all replicas | Attempts, elections | Peak RSS per node | Others' p99 before; during | Maximum |
|---|---|---|---|---|---|---|
| 15 to 30 | 54 s | 74 s | 1, 0 | 251 to 267 MiB | 18 ms; 55 ms | 223 ms |
| 55 to 100 | 83 s | 109 s | 1, 0 | 244 to 264 MiB | 50 ms; 94 ms | 208 ms |
| 60 to 140 | 100 s | 130 s | 1, 0 | 223 to 253 MiB | 62 ms; 192 ms | 443 ms |

With a table of 100 MB and nodes of b70e4a4 in the service, every combination took one attempt and ended with equal tables. An upgraded leader stayed at 177 MiB. The older
nodes, and upgraded followers of an older leader, whose parts are not marked, needed 800 to 970 MiB.

## Figures of migrations, with their commands

```sh
go test -run '^$' -bench LargeSchemaChange/index -benchtime 1x ./internal/apitest    # or LargeSchemaChange/rebuild
```

On 5 million rows of 80 bytes, the process peaks at 89 MiB for `CREATE INDEX` and at 56 MiB for a rebuild (commit `294e22d`, on an AMD EPYC
virtual machine).

```sh
go run ./internal/testing/bench/migration    # Needs about 20 GB of disk; --table-bytes selects another size.
```

That command runs three nodes with six instances. One instance rebuilds a table of 2 GB, while each other one commits 100 updates a second. These are three runs
on 32 cores of an AMD EPYC, with one virtual disk for all nodes and other work on the machine (commits `cbe28a6` to `3845eca`):

| | |
|---|---|
| Attempts; elections | 1; 0 |
| `Migrate` returns after | 54, 83 and 100 s. Every replica has applied it 20 to 30 s later |
| Peak resident memory of any node | 267 MiB |
| p99 of the other instances' updates | 55, 94 and 192 ms, against 18, 50 and 62 ms before. The slowest took 443 ms |
| An `Update` of 600 MB is refused after | 2.5 s (one run) |
