# One owner per shard

This mechanism has been removed: [a shard never changes its instance](fixed-shards.md).

## Problem

A callee accepted a keyed call if its own directory gave it the shard. With two versions of the directory in use, 20 of 21 keys ran
on both instances. Directories have no version number and no order, and there is no coordinator.

## Options, by analysis

| Option | Outcome |
|---|---|
| Ask the owner in the previous directory | A new instance has no previous directory, and one that was down has skipped versions |
| A token per shard that only its holder passes on | Nobody can create the first token without the same problem |
| Leases | They depend on clocks |
| Commit a claim, then ask every instance of the service | Chosen. Of two claimants, at least one sees the other, with no order among directories |

## Whom to wait for

Waiting for every listed instance is the safest rule, but a first deployment would then serve no key until its last instance had
started. Waiting only for instances that the claimant has met misses the common case, a new database that replaces an old instance. The
claimant therefore waits for any instance that it or a peer has met, or that accepts its connection. What remains is a new database,
an old owner that it cannot reach, and no reachable peer that has met that owner, which is the limit of an empty database in G8.

A drained instance must not block its successor after it has stopped. It releases its shards before its last `Drain`, and peers store that.

A release waits for the shard's open runs, since their effects would otherwise commit beside the new owner's. That needed the shard in the
run's record, and an index, because sleeping runs are not in memory.

## Runs that wait for a moving shard

A run whose descendant has a key in the same shard then waited for itself. This was first accepted, since the descendant fails after
`RejectionTimeout`. The audit's first run showed the cost: one such run blocked every call for its shard, and 169 calls were still open
two minutes after the load had ended. They would all have failed after 15 minutes.

| Option | Outcome, by analysis |
|---|---|
| Fail the descendant with `deadlock` | A program that worked in 79e4adc loses a call in each move |
| The old owner accepts every child | Under steady load the release starves |
| The trace names the releasing instance, and rejected calls go there | It misses two owners whose runs wait for each other's shards, as transfers in both directions do |
| The rejection names the holder, and a drain's anonymous trace sends the call there | Chosen. It stores nothing, and a wrong hint costs one more rejection |

A holder that the caller's directory no longer lists cannot be reached, so that case still ends by `RejectionTimeout`.

## What went wrong

- Claims at start cost a connection per pair of instances. A simulated service of 200 made 154,000 `Hello` messages for shards that it
  never used. Services of more than 32 now claim at their first keyed call. Doing so everywhere was rejected: a sibling that is down at that
  moment would then block keys that could have been acquired long before.
- `status` reported an answer that was only under way as a problem, and a test of it failed 2 of 12 runs. It now reports a holder, a failed
  connection, or a second of silence.

The component's test runs three trackers with random directories, rollbacks, restarts and repeated messages. The `faults` scenario swaps
shards under faults and compares the databases, and the mutation `claim_ignores_old_owner` shows that this check can fail.
