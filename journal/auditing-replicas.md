# Auditing replicated services

## Problem

The [audit](independent-audit.md) knew only single copies, and had completed no run since replication became the default: it drained and
killed three of four instances at once, which left the fourth without a majority. G7 to G9, failover, and the calls at any node had no
check but those of their authors. The checks below were written from the documents, by someone who had written none of the library.

## Method

The same clients, handlers and checker now run in three topologies; `docs/testing.md` has the commands. A replicated run gets no operator
and none of the exceptions for a lost disk. It loses one disk at a time, and waits for all copies before and after, while partitions
continue throughout. Each such wait is itself a verdict, with a bound of two minutes.

| Question | Choice | Rejected |
|---|---|---|
| How to order the kernels of one instance | `Setup` increments a counter in the database | The time of `Setup`, since a pause can reorder that |
| Statuses from a paused leader and its successor | Each carries the start of its watch. Only one that began later must not be lower | The order of the record, which fails on a pause between a read and its event |
| Handlers of a deposed leader | Their executions after the successor's first commit are dropped, as `docs/nodes.md` permits. What the kernel returned to them stays | |
| Writes with an unknown outcome, for Porcupine | Each write is a swap that also appends a row, so the final rows decide it, and the search has almost no choices | Leaving them open, which doubles the search for each |
| Signals that a dead client never sent | A timer in the call's own transaction sends the last one, so the handler must receive exactly the committed rows | A timeout in the handler, which hides a lost last signal |

Views, Updates that write nothing, Updates whose function returns an error, and queries are all reads of the same registers.

## Faults found

| Run | Fault | Fix |
|---|---|---|
| Single copies, seed 1 | A run that waited for a call with a key in a moving shard blocked that shard until `RejectionTimeout`. 169 calls were still open after two minutes | 6556ea2; see [shard-handoff.md](shard-handoff.md) |
| Upgrade and failover, seed 1 | An instance was down for 88 s, until a partition happened to depose its leader. A leader with an unread damaged page sent it in a snapshot, over the good copy of a follower that had been rolled back. That follower won the election without data, and did not hand over during a joint configuration | Snapshots verify their pages, and a leader without data hands over |
| Failover, seed 3 | After a damaged page, every method of a node's kernel returned `ErrCorrupt` with the advice to restore a backup, while another node ran the instance. `Wait` returned it for calls that were done. Under `Open`, a `View` did the same | fa0a82f and a383f47: `ErrMoved`, or a repetition under `Open` |
| Replicated, seed 16 | All three replicas of an instance ran on empty disks, and the one peer that knew it was waiting for its own majority. The new database was unconfirmed, so it ran no call, but it answered four queries from its empty tables. Porcupine rejected two registers | A query waits for the confirmation too, on single copies as well |
| Upgrade and failover, seed 24 | The same under `OpenNode`: the unconfirmed database accepted `Submit`, so 45 keys had a second id, or one that was unknown once the real disks had returned | The requests of a `Node` wait for the confirmation |
| The same run | For 1.2 ms before a damaged kernel had stopped, 169 lookups still returned `ErrCorrupt` | Such an error waits for the stop. This race now has [a test](untested-fixes.md) |
| Seed 24 again | A `View` whose database a handover had closed returned `ErrStorageFailed` | It returns `ErrMoved` |
| Nodes from DNS, seed 25 | `callkernel calls list` failed on a damaged page for two minutes, and that read did not start the replica's repair | Not fixed. The kernel's own next read of a damaged page started it |

In two of these cases the nodes did pass for a first start. `Setup`, and the service's own `Update` and `View`, work on an unconfirmed database,
as they always have. That is not fixed. When it happens under `OpenNode`, the audit reports that a takeover's number was repeated.

The run with the 88 s outage reported no violation, because 88 s is within the bound. It was noticed in the list of faults, so the gaps between
commits were then compared with the faults of two further runs. Each gap over 7 s coincided with a long partition.

## The checks can fail

Each has a case in the package's tests. These bugs were also planted in the library, several per run.

| Planted bug | Reported |
|---|---|
| A read does not confirm leadership | Porcupine rejects 2 of 12 registers; 7 of 65 operations on a deposed leader are answered |
| `Update` returns nil for `ErrCommitUnknown` | 3 lost commits, and Porcupine rejects 1 register |
| It returns `ErrMoved` for it; or `ErrDiskFull` after a commit | 8 of 302; 3 of 4 |
| `Submit` adds its node's name to the key | 1,482 of 1,489 |
| `SchemaVersion` is ignored | 2 of 60 takeovers |
| A signal's key, a timer's key, or `FireAllMissed` is ignored | 354 of 874 calls; 850 of 866; 14 of 58 ticks |
| A re-drive starts anew; a search skips a call | All 1,478; all 1,401 |
| The log is not synced; a commit does not wait for its majority | No verdicts: the instances never had all their copies again, which fails the run |
| An abandoned commit is reported as refused | Not caught in 40 s |
| The timeout of a `Select` is not saved | Not caught in two runs. Its due time is still saved, so the next attempt probably decides in the same way |

## Where the audit itself was wrong

- The file that fills a disk was deleted without a sync, so a power loss brought it back.
- `ErrCommitUnknown` was required to follow `Kernel.Err`. An operation returns just before that, so the check now waits for `Done`.
- With a retention of 1 s, a signal to a finished call may get `ErrExpired` instead of `ErrCallFinished`.
- The check of routing keys assumed that an instance runs nothing of a shard once its directory has changed, which the first fix above
  changes on purpose. It now accepts a child or an ordered call there if a run of the shard was open, and the next owner has not begun.
- A short handler whose batch was discarded may run elsewhere after a shutdown. That exception matched processes by the instance's name,
  so it never applied under `OpenNode`, and seed 21 reported two such calls, each with one effect. It now follows the nodes of the instance.
- `RetryPolicy.MaxAttempts` may be exceeded across a restart. A new term or a full disk now counts as one, since it discards attempts too.

## Not covered

- `force` and `recover` after the real loss of a majority, and two disks that are rolled back at once. Up to three nodes do run on
  empty disks for a while, and then get their own back.
- A clone under `Open`. Partitions among nodes from DNS, and differing DNS answers.
- Failed syncs, stalled disks, and handlers that kill their process.
- Bounds of time and memory, such as a failover within a second, or none under overload.
- Signals, schedules, queries and re-drives on single copies. `Signal.Submit`, `RunAt`, re-drives after compensation, and other policies of schedules.
- The HTTP and SQL adapters, metrics, and certificate rotation.

## Second audit: stored membership and the restart proof

### Promises

| Source | Promise | Check |
|---|---|---|
| G10, `docs/nodes.md` | The next node may stop when all are ready | `replace_when_ready` gives every node an empty disk and memory, and waits for nothing but `CheckReady`. Partitions continue |
| The same | A nil from `Shutdown` releases the disk of an unlisted node, also if several leave | `leave_together` stops two to four of five, and erases exactly the disks without `ErrReplicasNeeded` |
| The same | A service forms once, whatever `init`, DNS or the directory say | `partial_start` restarts three of five with a list of only those. A second group would repeat a takeover's number |
| G11, `docs/replication.md` | A commit within 2 s once a majority of crashed processes runs | `crash_turns` kills one voter as the previous one restarts, and measures from the return of `OpenNode` to the next commit |
| G8, G9 | A reboot has no proof, and a rolled-back disk fails the proof that its host keeps | Power losses and new hosts delete the file on tmpfs. Half of the rollbacks keep it |
| `CHANGELOG.md` | A rolling upgrade from b70e4a4, which then refuses the files | `--upgrade-from b70e4a4`, now with queries, signals and schedules in the old build |
| `docs/replication.md` | A large commit deposes no leader, and a short outage copies nothing | Not audited. The simulator and the testbed check them |

`run_all.sh` runs all of it at once. It took 419 s on 32 cores at a load average of 70 to 240.

### Verdicts that failed

| Run | Verdict | Cause |
|---|---|---|
| DNS | G11, once in 6 turns: 3.5 s | Not proved. All groups of the run were equally slow, each had one election, and the machine's load was about 115, with four other audits copying disk images. 48 further turns took at most 0.84 s. A violation now names the machine's slowest sync |
| Upgrade | 39 queries failed with `unknown_method` | The audit's old build had no query handler |
| Single copies | `recover` exited with 1 | The new report of unaccounted periods, for a peer that had lost its disk too. The audit accepts only that cause |
| Single copies | 12 calls started on two instances, with one effect each | A power loss discarded their batch, and the next process rejected them while it shut down. That is documented. The check knew only the shutdown of the same process |

### Operator's procedures

About 30 further procedures ran on real processes, each with a counter per routing key that shows a lost or repeated commit. None gave a wrong count.

| Input | Result | Fix |
|---|---|---|
| A dead node is removed from the directory or DNS | All nodes were ready with two copies, and the next stop took the majority | [readiness.md](readiness.md) |
| Two listed nodes of b70e4a4 are upgraded in turn | The first never became ready | The same |
| A service shrinks from three nodes to two, and a remaining host reboots | `Shutdown` had returned nil for a node that still voted, so every instance needed `force` | That node is demoted first |
| Two nodes start with a wrong port for each other | No instance moved, so `Submit` at one never reached the instances of the other. Only a node that had been heard was suspected | Any active node of the record is. `TestInstancesLeaveNodesWhoseLinkIsBrokenFromTheirStart` |
| `callkernel force` just after the leader's process was killed | Accepted in 2 of 5 runs, with two intact voters in an election | The command waits up to 5 s for a leader, and refused in 12 of 12. `ForceInstance` waits too (`TestForceDuringElectionIsRefused`) |
| One process is killed, and 2 s later another node calls `ShutdownForRestart` and reboots | It waits for the killed one, whose host still runs | None. Not all nodes were ready |
| The `membership` file is deleted on three of five nodes, and DNS lists only those for 25 s | They drew a second deployment id, and the two sides refused each other | They now draw no id, and rejoin the others |
| All logs are deleted, and the databases kept | Nothing runs. The advice for a checksum mismatch is to free disk space | None |

These were harmless: emptying each of two nodes, growing from one node to three and back, upgrading onto empty disks, halves of an upgraded service that start
in turn with `init`, old database files beside a current log, a rollback that keeps its proof, split DNS answers, a duplicate node name, an old image beside empty
nodes with `init`, new addresses for all nodes, a directory that one node never reloads, and a formation that loses a founder's disk.

The programs of b70e4a4's `service.md`, `first-cluster.md` and quickstart run unchanged. Its freight example answers each new booking with 503, because it calls
a service with shards without a routing key. Its stored calls continue, and it passes with the one step of the changelog.
