# What a re-drive and a cancel do when a record has expired

**Problem.** Three bugs took a missing record for a harmless one: a failed refund, a compensated child, and a re-drive in the middle of a chain.
Each relied on the order of the failure log, in which a record was expected to outlast those that refer to it. An `OnAbort` hook, an idempotency
key and an open re-drive each break that order. Model testers showed all three on processes; the options below were compared by reading, not built.

## A failed compensation

| Option | Why not |
|---|---|
| Keep the compensation for as long as its failed run | The run can be at another instance, and its `OnAbort` can be pending for ever. A request of 4 MiB would escape `FailureRetentionBytes`, and a log of only such entries would be due in every commit |
| Clear `IsCompensated` of the child | The re-drive would replay the charge, although a failed refund can have had an effect. It does not cover the calls of `OnAbort` |
| Delete the failed run | No index leads from a call id to it, and the end of `OnAbort` stores it again, then without its steps |
| Keep only the index entry | Release 6209476b reports that as corruption, and `status` scans the whole index |
| **Store the id in a table of its own** | Chosen |

The row has no expiry, since no instance knows when the last failed run that could ask for it has gone. Only a compensation that fails and is
never re-driven leaves one. The table needs format 9: release 6209476b could re-drive the compensation without deleting its row, which would cause a false refusal.

## A chain of re-drives

Storing the latest re-drive in the first call needs a new field, and a rewrite of that call at each re-drive. It also leaves `RedrivenAs` broken for
every other reader. So the store keeps the re-drives instead, for as long as a key keeps their first call. Without a key, the failure log already
releases them in order.

A done re-drive without a key still expires after `Retention`. Keeping it for `FailureRetention` would let a mass re-drive evict the failures that
it has yet to reach. A cancel cannot tell that from an expired re-drive with an open successor, so it returns `ErrExpired`.

## A compensated child

A re-drive adopts each child of the failed run that is not compensated, and an adopted child cannot expire. Adopting the compensated ones too
would make release 6209476b compensate them twice after a rollback. So a missing `FailedChild` is one whose compensations had settled when the
re-drive stored that step. Only its instance is unknown. The new child is routed like a first one, and a callee that lacks the steps of a later child refuses that.

## Inconsistent rows

A missing row behind an index had the same error as a damaged page, so each node discarded its intact replica in turn. All replicas have the
same rows, so `store.ErrInconsistent` now stops the engine without that. Page checksums are what shows damage.
