# The continuous archive

## Problem

Replicas do not protect against a wrong `DELETE` or the loss of all disks, and a periodic backup loses every commit since it ran. Tools that follow
SQLite's WAL know nothing of leaders, so they cannot continue across a failover. [Backups](../docs/backups.md) describes the result, and
[package `archive`](../internal/archive/doc.go) its objects.

## Decisions

The leader of each instance reads committed entries through a cursor on its replication log, and stores them as immutable objects. The commit path
only adds the time of each commit.

| Decision | Alternative | Why |
|---|---|---|
| An object's name has its history and indexes, and a reader chooses a path through the objects | A lease, or conditional writes of one head object | Two leaders store the same committed entries, so a deposed one adds only duplicates. A store needs only put, get, list and delete |
| Every replica keeps the log that is not archived, up to 128 MiB. Then there is a reported gap and a new base | A queue on the leader; or calls that wait | A successor continues without a base copy, and the disk stays bounded |
| A base is the snapshot that a new replica gets, completed by the log | A read transaction | It holds back no checkpoint, however slow the store is |
| An entry before each change has its time, and looks like a change that was never completed | A time inside the change's entry; or [only in memory](#times-in-memory) | The log and the messages between nodes keep their formats, so it needs no gate |
| Each node stores a mark every two intervals | An empty segment of each idle instance | One request per node shows that an idle instance is complete, or that its end is lost |
| Histories are ordered by an ordinal in the archive | The generation of the database | Development mode and a manual restore do not increase the generation |
| Retention uses the store's clock too | The node's clock alone | One wrong clock cannot empty the archive |
| A restored file is marked as an earlier state, and goes through the existing recovery | A recovery of its own | Fencing and the report have one implementation |
| Calls carry their routing key and labels to the callee only if the caller has an archive | Always | Other deployments send and store the same bytes as before |
| `s3archive` uses minio-go | The AWS SDK | Fewer modules. Its listing ends without an error when the context does, so the package checks the context |

## What the simulator found

The scenario `archive` restores random times and compares each result with the committed states.

- A deposed leader that had been paused stored a segment with late times, which hid its successor's commits from a restore.
- The reported lag jumped before a new leader had found the end of the archive.
- In 2 of 1,200 seeds, a restore past the retention failed as damaged instead of as out of range. One trace points to a delayed put that
  brings back an expired manifest. No wrong state results, so the scenario accepts either error there.

It detects three mutations of the archive. A fourth, which stores a manifest before the commits that complete its base, went undetected in 2,000 seeds.

## Times in memory

At first each node noted when it learned of a commit, which was meant to be late by at most the last second before a failover. A model tester compared
restores with what clients had seen, on real processes, and found states that lacked up to 4 s of confirmed commits, with exit code 0, in three of four runs.
The archive had failed for up to 6 s, and a node that had restarted or been cut off then stored the backlog, all with the time of its return. That has no bound:
after an hour with wrong credentials, and the deploy that corrects them, each time of that hour gave the state of its beginning.
The simulator missed it, because it bounds a restore from below only by what the archive had at that time.

| Option | Why not |
|---|---|
| Refuse a time before a commit whose time is uncertain | It refuses each outage of the nodes too, and the hour stays unavailable |
| A time entry only every 100 ms | The log can be trimmed between it and its changes |
| A field in the change's entry | b445def9 would read it as a part of the change |

So each change has an entry of 9 bytes before it, in the same proposal and message. A service without an archive writes none.

## Measurements

One session at `81ea317`, on an AMD EPYC virtual machine with 32 cores. The archive was a directory on the disk of the databases.

| Target | Result | Verdict |
|---|---|---|
| At most 10% of `capacity` | 1,230; 1,215; 1,299; 1,228 calls/s per core without, and 1,150; 1,036; 1,033; 950 with | **Missed: 16%** |
| A lag of at most 5 s | At most 1.12 s | Met |
| 10 GB at half the speed of a synced copy | 19.2; 12.6; 21.1 s, against 34.6; 8.3; 8.5 s | **Missed: 0.44** |
| In 256 MiB | 136 MiB | Met |

```sh
go run ./cmd/testbed bench capacity --skip-floor --archive    # four at once, on four cores each; the runs without came first
go run ./internal/testing/bench/restore -callkernel "$(which callkernel)" -table-bytes 10000000000
```

The CPU time per call is the same at all three fixed rates. At 1,008 calls/s per core, the p99 was 41 to 46 ms without the archive and 43 to 48 ms with
it. That is close to the search's limit of 50 ms, so a few milliseconds move its result far. The archive's syncs on the same disk are a likely cause,
which was not tested.

The restore is encrypted, and replays 100,000 updates of random rows after the base. Each costs about 20 µs, because its page is read, verified and
written again. On three shared cores, 2 GB had a ratio of 0.80 with 20,000 updates, and 1.27 from the log alone. The first version had 0.21 to 0.30 with
100,000; it synced only at the end and read no segment ahead.

A service of 64 small instances on three nodes, in one process, took 0.5 s for `--to`, 0.3 s for `--merge` and 7.1 s for `--in-place`.

## Making it cheaper

**Calls.** Instances start together, so all uploaded in the same few milliseconds of each second. Each now draws its phase. At 1,008 calls/s per core on three shared cores, the p99 was
45 and 27 ms without the archive, 55 and 344 ms with the former one, and 36 and 22 ms with phases. Then three alternating pairs of `capacity` ran on four cores of an otherwise idle virtual machine:

| Pair | Calls/s per core without, and with | CPU per call at 3,024 calls/s per core | p99 at that rate | Time that its CPUs waited for the host's |
|---|---|---|---|---|
| 1 | 2,032; 1,207 | 310; 310 µs | 68; 72 ms | 0; 2 s |
| 2 | 711; 861 | 305; 302 µs | 174; 250 ms | 45; 28 s |
| 3 | 1,022; 1,070 | 311; 312 µs | 139; 193 ms | 13; 2 s |

The medians are 1,022 and 1,070, but the runs without the archive differ by a factor of 2.9, so **they neither show nor refute a cost of 10%**. The CPU time per call is the same within 1%.
The p99 at that rate was higher with the archive in each pair. In the quietest pair, 5 ms more of it cost 41% of the capacity, because the p99 rises slowly with the rate near 50 ms. The lag was at most 1.18 s.

Three more pairs at 95e9c9c8 had a quiet host, with waits of about 0.1 s: 2,259; 2,047; 1,762 calls/s per core without the archive, and 2,042; 2,102; 2,093 with it. The worst pair lost 9.6%.
The p99 at the highest rate was again higher in each pair, by 1 to 16 ms, and the peak RSS by 8 to 25 MiB.

| `capacity --skip-floor`, 4 cores | Without | With `--archive` |
|---|---|---|
| Calls/s per core | 2,259; 2,047; 1,762 | 2,042; 2,102; 2,093 |
| At 336 calls/s per core: p99, ms, and CPU µs per call | 21; 19; 19, and 1,944; 2,004; 1,828 | 15; 20; 24, and 2,064; 2,054; 1,863 |
| At 1,008 | 38; 35; 31, and 864; 842; 837 | 40; 39; 27, and 891; 854; 834 |
| At 3,024 | 72; 60; 59, and 313; 312; 311 | 73; 62; 75, and 301; 311; 315 |
| Peak RSS, MiB | 97; 93; 92 | 105; 118; 117 |

The lag was at most 1.11 s.

**Restores.** The first 8 MiB of commits are now applied to the parts in memory, which saves two reads and a second synced write of each of their pages. Later commits cost what they did.
On three shared cores, 3 GB with 30,000 updates took 12.0, 7.5 and 4.2 s before, and 8.4, 3.2 and 3.2 s after; with 100 updates, 8.9, 2.7 and 2.9 s. On the idle machine, 10 GB with 100,000 updates
took 8.8, 7.0 and 6.8 s against 45.8, 8.6 and 7.1 s for the copy: **a ratio of 1.24, in 163 MiB**. The former code was not run again there.

## Removed instances

No node ships a removed instance, so the service's first instance prunes it. The age of its last object says nothing about the time of its removal, since it may have been down before.
An empty object therefore records when it was first missed. The objects of another id are never deleted, because that can be a staging deployment which shares the bucket.

## The restore of 10 GB

`go run ./internal/testing/bench/restore -table-bytes 10000000000` restored 10 GB in 8.8; 7.0; 6.8 s and 163 MiB. A synced copy took 45.8; 8.6; 7.1 s.
