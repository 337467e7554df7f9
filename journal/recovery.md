# Recovery of a database that lost commits

## Problem

A fenced instance has to run again without repeating anything that its lost commits did. Only peers know what that was, only in
part, and some are down.

## Where it runs

A separate program that edits the tables would need its own handshake and its own copy of the rules for finishing a call. Instead,
`Recover` opens the ordinary engine and never starts it. One transaction takes the new incarnation and puts everything open in
doubt; from then on the database is safe, and each answer of a peer only removes doubt. Crash safety, repetition and unreachable
peers then need no code of their own.

The cost is that one transaction and the memory of the calls in doubt. A database with 500,000 open calls, and 200,000 lost calls at
its peer, took 16 s to recover and 4.5 s to start; the test process, which held both instances, peaked at 1.3 GiB (one run, loaded
machine). Reading that result showed that the timeout for peers started before this commit, so the default of 5 s would have expired
during it. It now starts afterwards.

## Outcomes from peers

Asking for each call by id would need an index on the callee's hot path. Scanning alone would miss a result that had waited for its
acknowledgement for longer than the retention, since retiring the channel released it for GC. So unacknowledged results stay
resident and are pushed on the next channel, and a paged scan covers the acknowledged ones.

## Hooks

The first plan ran `OnResult` of a recovered call as usual. But that hook typically makes the next call, and its lost commit may
have made it already: a second charge under a new id. Skipping the hook leaves the service's tables behind, and suspending it only
postpones the choice. The hook now runs, and its calls start in doubt. That needed the resolution `pending`, which also serves
restored backlogs and timers.

## Revisions

A client may have seen any revision in the lost commits. Adding a constant fails when one backup is restored twice. Counting
predecessors fails when peers never saw one of them. So the top 16 bits of an incarnation are a generation, which peers store with
it, and revisions restart at generation × 2³² (later changed; see `relaxed-checks.md`).

## Holes found by review

- A copy became active once each peer had confirmed it at some time, while its original could still bind the same waiting calls
  elsewhere. Every peer must now also store the copy's epoch. The simulator does not reach this race (the mutation survived 1,500
  seeds), so `TestCopyFencesItsOriginalBeforeItRunsAnything` covers it.
- `cp backup.db live.db` keeps the file's identity and so skipped the quarantine. `callkernel backup` now marks its copy.
- A peer that missed a retirement fenced the healthy replacement. A new database now adopts retired incarnations as predecessors.
- A copy that was started by mistake could fence its running original. It now dials its own address first.

## Found by the `lost-disks` scenario

- The scan never ended: each page made the peer commit, and with small batches the commit rows outran it. It now stops at the commit
  that retired the channel.
- A query that shared a transaction with the retirement read the records from before it, and the report omitted a call in doubt.
- A timer that was due in the backup, with its hook still pending, fired again.
- On a full disk, a caller asked for a new turn as soon as the last one was rolled back, in a busy loop.
- A run that a retirement had released became a late result when it was touched after a successor had appeared. No ack could find
  it, so it was resent until GC deleted its payload, which stopped the kernel as corrupt.
- A peer with an emptied disk confirmed a restored copy, which then sent it a call that its old database had already run. Such a
  peer no longer counts. The price is that an intact database that is moved during a peer's recovery is fenced. The same double
  loss between two instances that first met after the backup stays undetectable, and the scenario counts it within the limit.
- A rollback kept an ack but undid the position that came with it. The callee released the run without any evidence of the commit
  behind the ack, so the restored caller was not fenced and waited for ever.
- Saving a fence stored a rolled-back run as resident, a row that GC never removed.
- An attempt timeout was lost if it fired while the run parked and resumed in one transaction.
- A callee that lost power during a graceful shutdown left its caller with a session marked as draining, on which nothing was sent
  and so nothing timed out.

A wrong guess: leftover records after a clone took over looked like its calls to itself reaching the original. Those calls never
use the network. The scenario had failed to carry the clone's stepped clock over.

To test the scenario, six further bugs were planted, and each failed within 42 seeds: resuming unbound calls, resuming runs, no
revision jump, no position check, no quarantine, and presenting a peer as retired after one's own recovery.

## Resolutions that repeated an effect

The documented bulk `resolve --state pending` charged 10 of 10 children of a restored coordinator twice. The operator's statement was
true, since no parent had committed, but it says nothing about children.

| Option | Outcome |
|---|---|
| Reuse the abandoned run's steps | The new run can go to another instance, and the children of lost commits have no step |
| Refuse every call that had started | Handlers without children would need `--force`, which would become a habit. The report of a start can also be 100 ms late |
| Refuse if the callee knows of children, and let the children of any other resubmitted call start in doubt | Chosen. The mark is a metadata key, so no message changed |

The same command also repeated a call that its callee was still running, and one that a hook had made again. Both are refused now. A test
failed 2 of 5 runs because a sleeping run that is loaded from disk counts as acknowledged, so its caller never heard of the children.

A database that is rolled back in place can decide a call differently before it is fenced. The report now compares both sides. It keeps only
the records that are not done, which needs a second scan of the runs but no memory for the usual call.

## Compensations of abandoned runs

An abandoned run was closed at once, so a parent that the operator then resolved as cancelled left its children charged. The run cannot
decide by itself, because the lost commits may have finished it. A push of the resolution would need durable state and a resend at the
caller. Instead the run stays resident and its instance asks, once a second and in batches. The answer counts only if the call still has
the run's binding: a call that was sent again belongs to its new run, and compensating both could refund one charge twice. The calls of these
hooks start in doubt like those of any inherited hook, since the lost commits may have made the refund already.

## Periods that nobody can account for

At b70e4a4 a backup older than `Retention` gave "Lost effects: 0" and exit code 0, with 30 effects lost. The peer had deleted its records, and an empty
list looked like a complete one.

| Option | Assessment |
|---|---|
| Compare the backup's age with `Retention` | It needs two clocks and the peer's setting, misses `RetentionBytes`, and fails an old backup that lost no call |
| Count the sequence numbers that neither side lists | Channels are never deleted, so it is exact in time. But a rejected call consumes a number and leaves no record at its caller, and a node that shuts down rejects calls |
| That count, if the peer's GC has passed the last of its commits that the backup had seen | Chosen. The count is an upper bound |

The other ways in which a list is silently short got an entry too: a peer that has lost commits itself, one that has left the directory, and one of wire
version 3. `Recover` returns no error for them, like for an unreachable peer, since the instance is recovered and a retry would change nothing.
I first took the expiry of idempotency keys for a hole in this, but a key and its call stay until the sweep has passed the call too.

`lost-disks` used to demand a complete report only under the default retention. It now demands it for every retention, unless the caller's period is listed,
and no listed period under the default.

The late result of an abandoned run was recognized by its error's text, so an open run whose handler returned that text was taken for one. The state field
already says it: a pushed late result that is not final is an abandoned run, and a record page lists none. That needed no change of the format.

## A run that was open in the backup

The count of deleted calls covered only those that the backup had never received. A run that was open in it, and finished in the lost commits, was missed once
its caller had deleted the call: the report had no lost effect and no unaccounted period, and the command exited with 0. The simulator had accepted any omitted
effect once its caller had a period. Seed 171 of `lost-disks` showed the fault when the check began to compare the period's times and its count. Each abandoned run
that its caller no longer lists now counts.

## Two runs of one call

A forced replica can have finished a call in an uncommitted log entry, while the caller has the response of the lost majority's run.

| Option | Assessment |
|---|---|
| Compare run ids | Both histories draw them from one counter, and a run that began before the partition has one id in both. It remains as the fallback for earlier releases and purged responses |
| Send the run's epoch too | Each call record would have to store it, on the path of every call |
| Compare a digest of the response | Chosen. It stores nothing, and two runs with equal responses need no correction, so they are not listed |

Keeping a digest of every done run would cost memory for each retained call. But a result that the caller has acknowledged is the caller's, so only the runs that were unacknowledged at the
recovery are kept. Those already had a stored mark, `Inherited`.

## Which loss is the latest

A repeated `restore --in-place` reads the report of each instance that was ever recovered, and has to tell the latest loss from earlier ones.

| Option | Assessment |
|---|---|
| Compare the times of the recoveries | It compares the clocks of two nodes, and an interrupted restore recovers the instances of one loss minutes apart |
| Number the restores | The command would have to read a counter from each sibling and store the next one, and backup files have no installation that could carry it |
| Use `HasListedRecords` of the channels between siblings | Chosen. A recovery reads only a running sibling, so the replacement of that incarnation is a later loss. It is stored already |

An instance whose recovery never read its sibling counts as part of the latest loss, which lists an effect twice rather than never. Earlier findings stay in the JSON report for the same reason.
