# A shard never changes its instance

## Problem

Release b445def9 let an operator move shards by editing the directory. The kernel moves no rows, so it had to infer from directories that the operator had copied
them, and to end every wait between an old owner's open runs and the new owner. That took claims, traces, three admission rules and a per-node order of directories
([shard-handoff.md](shard-handoff.md)). Nine known issues remained, three of which lost or misplaced rows. Two were shown to have no fix:
a move without its rows equals a correct one, and a method whose runs wait for its own later calls can never be released.

## Options

| Option | Outcome |
|---|---|
| A command that confirms "rows copied" | Verifies nothing, and keeps every deadlock rule. By analysis |
| Split an instance by drain and clone | Rows cannot be forgotten, but its keys wait for the longest run. Not built |
| Remove moves, and scale by moving whole instances | Chosen. A listed service can set `instances` later, and keeps its names and shards |

## Decisions

- **The lock decides the layout, also at callers.** Refusing a contradictory directory everywhere would let one team's typo stop every service. Leaving it in effect
  sent a caller's keys to instances that never existed. So `WithLocks` overrides the instances and shards, and only the service's own nodes refuse the file.
- **`Reload` asks the nodes before it publishes.** The first design kept a last good directory inside each node. It needed a second state beside `Directory`, and broke
  the documented rule that an error changes nothing.
- **A listed, drained name stops only its own node.** `drain` writes the lock while the directory still lists the name, and two files cannot change atomically.
  If every node refused to start in that period, one crash would become an outage. That node only refuses to start. At first it also stopped running instances,
  while it kept voting. In `rollouts` seeds 8000823 and 8001187, a restart and a backup then left no node to run another instance.
- **The database still stores its shards.** The lock cannot show a move of b445def9 that was unfinished at the upgrade. A database without shards takes the lock's. Refusing one that has
  an open claim was considered: a large service claims at its first keyed call, so a rolling upgrade would catch healthy instances. `init` checks the running ones instead.
- **`Drain` refuses an owner, and `ForceDrain` does not.** A drain that reports success invites the deletion of the disk. Removing a whole service still needs one.
- **The only instance keeps its shards when the service grows** without `shards` keys. Otherwise growth would end its keyed calls and its `Submit`s.
- **A drained instance stores its removal.** The model tester undid a drain after it had put an older lock file back. `Meta.IsRemoved` refuses that, but only in format 8.
- **A separated service keeps its layout name.** Disks and reports store that name, so the change is a rolling restart.

## Generations

Each peer stored a retirement in its own database, so a restore forgot it. The generation is now in each node's accepted locks, and in the lock file.

- A generation in the lock cannot admit the empty successor by itself. It stays after the successor has run, so a second loss would start empty without a command. `retire` therefore
  asks the running nodes, and their record holds the admission until a database of that generation has run.
- Retiring a channel as soon as the lock's generation exceeds it would be simpler than a check in the handshake. But b445def9 drew empty successors with generation 0, and only their
  `Hello` shows the predecessors.
- The first version passed its Go test, which asked the node that dials all others. On processes it timed out, since a single copy has no neighbor. The node now dials all during the request.
- [Two cases](../docs/guarantees.md#the-limits-of-recovery) remain limits.

## Tests

45 reproductions moved a shard, drained an owner or listed a name again. They now share scenarios, and [most](scripts-of-the-identity-rules.md) no longer have their own workloads.
The simulator offers running nodes a directory that moves shards, and the mutation `reload_moves_shards` checks that it notices an acceptance.
The lookup at former owners is tested by a move under b445def9 and an upgrade.

## Cost

| Change | Product lines added | Deleted |
|---|---|---|
| Moves, claims and relisting | 216 | 1,490 |
| Checks against the lock, separation, `drain` and `init` | 627 | 159 |
| Generations and the successor | 524 | 97 |

The product shrank by only about 380 lines, where 1,000 were estimated. Commit times were not measured. A keyed run no longer writes an index entry.
A listed service cannot gain shard owners, and the owner of the schedules cannot be removed.
