# A purge rewrites closed records in place

## Problem

In a model-written adoption study, a deleted customer's address remained in 24 files of three services. Failed calls keep their payloads for seven days, and `secure_delete` was denied.

## Decision

| Question | Choice | Alternatives, by analysis |
|---|---|---|
| What stays | The record without anything that the application supplied, in the same row or pack and with the same expiry | Deleting it lets its key make a second call, and hides it from a recovery. Saving it through the machine restarts its retention and leaves the old pack |
| Finding runs and children | A scan of each instance per level, in snapshots. The caller's record names the run, also after that has expired | An index, or labels on children, would slow every call, and would change what `cancel --label` selects |
| Repetition | Labels become 64-bit hashes, in summaries too | Without them, a purge that missed an instance could not be completed |
| Who follows the calls | The command | A protocol message needs a durable retry, and cannot tell the operator when it is complete |
| The error of `Wait` | `expired`, which callers already must not take for a failure | A new code would be mistaken for one by existing code |
| An unacknowledged run | It is busy. The caller's purge sends its delayed acks | Waiting for the ack took up to 15 s |
| A purged run in a recovery | It is listed as open, so its call stays in doubt | As done, it would give the caller an empty response. Unlisted, it would hide the effect |
| The log | With `SecureDelete`, a rotation empties its file, and an idle node rotates twice more, a minute apart | Rotating only after a purge misses the service's own `DELETE`, and needs a message to followers |

## What the tests found

- SQLite's `secure_delete` is not enough. A page that is rebalanced keeps the moved cells in its unallocated space, so the WAL writer clears that. `TestSecureDeleteLeavesNoCopy` fails without it.
- The simulator found a WAL that kept the data for ever, because a long `View` had blocked its truncation and the instance was then idle. A blocked checkpoint is now repeated.

## Cost and evidence

Without the option, only a summary with labels changes, by 8 bytes for each. On shared cores, 10,000 calls with GC took 545 to 655 ms without `SecureDelete`, and 584 to 590 ms with it.
A purge of 100 among 100,000 calls, in two levels, took 1.3 to 2.5 s. The `erasure` scenario passes 500 seeds, and detects its four mutations within 36.
With the option forced on, `faults`, `lost-machines`, `lost-writes`, `archive` and `redrive` passed 40 seeds each.

In the freight example, with three replicas and killed leaders, a booking's card was in 13 files. The purge took 0.3 s, and after 119 s only the three replicas of the service's own row had it.
The first try missed the call `booking.create`, which had no label. So the example's API now labels its submissions.

## Review

A model reviewer compared the clearing of pages with SQLite's file format. It found one gap, by reading: a transaction that grows from below 2^24 pages to 2^25 can store, in a page with a low
number, a pointer that begins like a b-tree page. That takes 64 GiB with pages of 4 KiB. The first large page number now ends the clearing.

`TestSecureDeleteChangesNoContent` compares a database with one that lacks the option, for three page sizes and each `auto_vacuum`. It passed 900 random transactions, and fails if pointer maps
are cleared or the WAL's checksum is corrected wrongly. `TestSecureDeleteLeavesNoCopy` notices neither. `TestReplicasMatchLogWhileSecureDeleteIsSwitched` passed 600 seeds with faults and snapshots.

## The archive

A test that searches the decompressed objects found that an idle instance kept purged content until its next commit, which for a failed call can be a week away. The retention keeps the latest base
and the segments from its start on. After an outage of the store, one such segment had both the content and its purge. By reading, a base that the purge's own commit causes can also precede it.

A further base without a further commit would have the same start, and keep that segment. So with `SecureDelete`, an idle instance commits once per base interval, and two such bases leave
nothing from before the purge. The cost is a daily base for an idle instance, as for a busy one. Stopping after two would need state that outlasts a failover.

## A selection that finds nothing

A mistyped label looked like a finished erasure. It now exits with 4, and names the labels of the newest calls, without their values. A repeated purge still finds its calls by their hashes.

A mistyped `--exclude-error-code` re-drove the declined cards. Refusing every code that no call has would break a script on a day without one. So such a code gets a notice, and is refused
only if a selected call has a similar one. Removing it from the command then changes no selection.
