# An operator in the simulator

## Problem

Thousands of seeds passed, and a review then destroyed databases with routine operations: removing a dead node's line, replacing each node
as soon as the last was ready, a second `init`. The simulator had faults but no actor who believes what the library reports. Its liveness checks
also began only after every fault was healed, so an instance that stalled for 30 s with a running majority passed.

## How to know that a commit is safe

| Option | Result |
|---|---|
| `ReplicaStats.Copies` | It is what was wrong: after the removal of a line it said 1 of 1, and healthy |
| Decode the replication log and open the replicas | Exact, but it shares the reader with the code under test, and must follow every format |
| Delete the disks and see whether the instance comes back | Finds a loss only when the last copy goes, and minutes later |
| **Commit a random marker, and search the disks for its bytes** | Knows only the files' names. One copy too few fails at the deletion that causes it |

A log entry can end inside a marker, so either half counts. A log keeps the bytes of a replica that was removed, so a disk counts only
while it also has the database file. Each probe reads the previous one, which finds a second group or a lost suffix at the next commit.

## How to know that G11 applies

Which nodes vote is the library's word, and "demoted, so it does not count" was one of the faults. The monitor takes the nodes whose disks have the database,
and requires a commit while so few of them are unavailable that any choice of voters has a majority. That excuses some stalls during a move, and never blames
the library for one that it could not avoid.

A probe every 100 ms would have cost more than the rest of a seed. Probes follow each exit, start, edit and new kernel, and otherwise come every 1.5 to 3 s.
Each crash restarts the 2 s. A broken link or a lost disk is outside G11, and gets 5 s.

## What it found at b70e4a4

96 of the first 200 seeds failed, none of them through a fault of the scenario in the ones that I traced.

| Seeds | Failure |
|---|---|
| 23 | A node was ready before it had its copies, and the next disk was deleted |
| 20 | `init` never returned with two addresses per node |
| 19 | No commit with a majority available: a backup on the preferred node, a demotion, a restart that waited for every voter |
| 9 | A service of two nodes had one copy |
| 8 | Green probes after a canary was rolled back |
| 6 | `Shutdown` returned nil before the new nodes had the data |
| 5 | The removal of a dead node's line deleted a second copy |
| 3 | `init` on new nodes formed a second group |
| 3 | No failover when a leader could not send to its caller |

With the stored record, the restart proof and readiness, 9 of 4,000 seeds failed, [one with a second service](open-seeds.md). After those fixes, 4,000 further seeds
passed at 2a9e2c1. Two failures were the scenario's own: it read the status before a closed connection had reached the leader, and checked the history before its
last client had started.

## Checks that could not fail

- Coverage counters applied from 2,000 seeds, and CI ran that many in two of nine scenarios. Each scenario now has its own count, and a test reads `.ci/run`.
- `lost-machines` ended a seed unchecked when the replicas said that none had data. That now needs a corrupted read that the simulator injected, and the history
  is still checked. It occurred in none of 600 seeds.
- One crash marker anywhere disabled the check that `OnResult` commits with the final state. It now excuses only the calls that overlap the process that wrote it.
- Read faults and long `View`s were counted in `failover`, but needed a kernel from `Open`, and so did nothing there.

The open seeds with `commit_unknown` were two things. The test application exited on an `Update` whose outcome was unknown, which programs are told to repeat. But
`Kernel.Start` returned the same error when its replica was replaced during its commit, and no program can repeat `Start`. My first guess, that the check should accept
both, would have hidden that.

## Limits

`callkernel backup` opens the operating system's files, so the scenario takes only its lock. A slow snapshot stands in for a large database. The profile of a seed is flat,
with SQLite and the engine at the top and the monitor below 5%, so seeds were not made cheaper.
