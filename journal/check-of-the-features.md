# Check of archives, restores, service control and PostgreSQL

A model tester that wrote none of these listed their promises from the design, the manual and `go doc`, and wrote [a program](../internal/testing/featureaudit/main.go) that checks them.
It read the implementation only after a finding, and to plant bugs. This continues [the check of service control](check-of-service-control.md).

```sh
go run ./internal/testing/featureaudit [-seed N] [SCENARIO...]
```

## Method

A caller with 4 instances and a callee with 3 to 16 run on three or four processes each, with three replicas, mutual TLS and `init`. Each process has its own network namespace.
Clients use HTTP at random nodes, with keys from a Zipf distribution. Every few seconds, a node of each service is killed, shut down, frozen, given an empty disk, or cut off
from all nodes, from its replicas or in one direction, or all its nodes are killed. An archive is a directory or an encrypted bucket of SeaweedFS. It is unreachable, full or slow
for one node or all, loses responses, or applies requests up to 8 s after it has refused them. PostgreSQL crashes.

Each handler appends a row without a unique constraint. So a repeated effect is visible, and each committed state of an instance is a prefix of its final rows, with which
each restore, backup and query is compared. A mock provider records the requests of handlers. One clock times everything.

The checker is tested in two ways. Each run corrupts its own record, in one to four ways per promise, and fails unless each corruption is detected. And it has detected nine bugs that were planted in the library, and a real one:

| Planted bug | Detected as |
|---|---|
| A successor forgets the used permits | 26 of 20 per 10 s, and 106 of 100 per second |
| Retries and continuations ignore a pause | 2 violations |
| A webhook with another payload counts as repeated | 1,122 violations |
| A termination skips `OnAbort` | 29 violations |
| A ticket in PostgreSQL can be used twice | 2 violations |
| A report omits the first lost call of each instance | 21 violations |
| SQLite does not overwrite deleted content | 31 files with a marker |
| A repair ignores its record | The repeated command never succeeded |
| The scheduler ignores priorities and fairness keys | A call behind the backlog did not end |
| Commit times are only in memory, which was finding 1 | 133 violations in three runs |

## Verdicts

The last complete run was on `cdd5c9cb` with the fix of finding 4, in 12 minutes on five shared cores of an AMD EPYC virtual machine: 90,504 calls, 505 faults, 535 restores and 56 backups.
It led to finding 5. The ten scenarios with restores were repeated on its fix, `89392a9f`, and led to findings 6 and 7. On the fix of finding 6, `9c749966`, only `frozen-writer`, `forced-tail`,
the four with random faults of the archive, `total-loss`, `workflows`, `postgresql` and `pause` ran. Each of these rounds had a new seed.

| Promise | Verdict |
|---|---|
| A done call has one effect, and any other none; a result hook commits once | Holds while a majority of the disks remains |
| A restore has a committed state of each instance, with each commit that was confirmed before its time and none that began later, across changes of the writer, pruning, the rise of the formats and new histories | Holds since findings 1, 5 and 6 |
| An outage of the archive below 128 MiB leaves no gap | **Violated**, finding 3 |
| Calls continue through a longer outage, and its gap is reported and refused; a damaged, incomplete or foreign archive, a wrong key and a time outside it are refused without a file; an intact one verifies | Holds since finding 4 |
| A backup, a merged export, `sql` and a paged query have each instance and each confirmed commit | Holds |
| A repair returns the deleted rows, once per instance, also if it is interrupted and repeated | Holds |
| The restore of a lost service exits with 0, misses at most 5 s, and reports exactly the lost calls and each in doubt, with method, routing key and labels | Holds. The oldest lost effect was confirmed 1.1 s before the restored time |
| So does the recovery after `force` | Violated then, finding 7 |
| A call to every instance has one effect on each; each tick fires once per service or instance | Holds |
| A paused method starts no attempt, through faults, rolling restarts and `retire`, and a restore keeps the pause; cancels and deadlines apply | Holds since finding 2 |
| No sliding period has more requests than the limit | Holds: 100 of 100, 40 of 40 and 32 of 32 per second, and 20 of 20 per 10 s |
| One hot instance of 16 gets 90 of 100 per second | Holds without faults, with at least 92. **Missed under kills:** at least 61, and 87 on average |
| Behind 100,000 calls, an urgent call and another tenant's start within 1 s | Holds: 51 ms without faults and 413 ms under kills; 450 and 706 ms if the backlog is on all instances. Under all faults, behind 20,000 calls, up to 8.2 s |
| Terminations, child batches, re-drives and webhooks | Hold |
| PostgreSQL: one effect per call, pruning, and no second sending after lost commits | Holds |
| A purge erases each copy, and keeps the key | Holds: after 2 minutes on the nodes, and after 1.5 in an archive with a retention of 20 s |

Not exercised: power loss, slow disks and clock steps; a directory archive that is slow; the rotation of its key, `ReadOnly`, and the refusal of a restore while other nodes write;
the bound on memory during a gap; an archive beside b445def9; both services lost at once; `drain` under a pause; the status page; signals; the OpenAPI client; a standby of PostgreSQL,
and the recovery of a service that handles calls there; the erasure from a bucket, and from an archive with the default retention. The benchmarks have the archive's cost and the speed of a restore.

## Findings

| | Finding | Result |
|---|---|---|
| 1 | **A wrong answer.** After an outage of the archive and a restart or partition, `restore --at` exited with 0 and lacked confirmed commits, without a bound on their age | Fixed: [the log has the times](archive.md#times-in-memory). The checker then lost its allowance of 1 s before a failover |
| 2 | During a pause, the successor from `retire` ran 51 to 61 of about 100 waiting calls before it got the pause, in three of three runs | Fixed: it is created with the pauses |
| 3 | A node that gets its replica as a snapshot during an outage of the archive lacks the log before that. If it takes the instance over, the archive has a gap, however few commits wait | **Open.** The gap is reported, a restore within it is refused, and a base copy follows. `new-replicas` shows it |
| 4 | `archive --verify` called objects missing that the retention deleted while it ran | Fixed: it omits the data before every remaining base copy |
| 5 | **A shorter answer.** Before the first mark of an archive, a restore wrote only the instances that had an object, and exited with 0 | Fixed: the directory names the instances, and without one the command fails |
| 6 | **A wrong answer.** A former leader that woke from a freeze marked its instances as idle until then. While its successor could not write the archive, a restore of that time lacked 3 s of commits | Fixed: a late pass first confirms the leadership. `frozen-writer` fails without that. A cut-off leader, or one with a short freeze, still counts as current for its timeout of responses; no run has shown that |
| 7 | **A wrong answer.** `force` commits the end of a replica's log. If that has a run of a call which the lost majority has run too, the effect is of one run and the response of the other. The report omits the call | [Fixed later](bugs/forced-tail-keeps-other-response.md). `forced-tail` had three or four such calls in each of three runs, and `new-histories` met one now and then |

Finding 3 first failed `pruned-s3`, with a gap of 5.7 s. The checker now prints a gap as a known issue if it overlaps a fault of the archive and the loss of a disk, and fails on any other.
Holding back moves to such a node would not cover a crash of the leader, so the fix is to send the retained log with a snapshot.

A fix of finding 7 would report a done call as both a lost and an extra effect if the caller's run id is not that of the local run. The ids differed in all 11 cases. A first attempt looked
the run up with `LoadRun`, which takes an absent run for damage, and so stopped each recovery. Only `forced-tail` showed that: the tests of recovery and 120 seeds of `lost-disks` and `lost-machines` passed.

One run of `workflows` ended because a frozen node was gone at its SIGCONT, without any output and without a kill for lack of memory. The cause is unknown; other programs shared the machine.
That seed and two others then passed.

Seven alarms were errors of the program: it misread a column of `status`, restored before the bucket had a first base copy, expected exit code 1 instead of 2 for a pause under the old formats,
did not repeat a `retire` that had asked for that, expected a re-drive that is refused as documented, and two of its corruptions changed nothing that the checker had to see.

Comparing run ids would fix finding 7 only in part: both histories draw them from the same counter, so two runs of one call can have the same id. The caller also needs the epoch of the run.
