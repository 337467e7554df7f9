# Children that waited for signals starved a shard move

**Found by** the model tester `waits`. A regression of 3b40229a.

**Symptom.** The old owner finished 117 further bookings in 30 s, and never released the shard.

**Cause.** While a run waited for a signal, the old owner accepted every other method. That included the parent, whose child then waited too.

**Options,** by analysis. No trace can find the call that will send a signal.

| Rule | Outcome |
|---|---|
| Accept only short handlers | A long sender deadlocks. A short handler starves the move too, now that its [hooks](onresult-writes-to-former-owner.md) delay it |
| Exclude the methods that have an open run | Two methods admit each other in turns |
| Accept everything while a run from before the move waits | The runs accepted meanwhile deadlock |
| Exclude a method once it has left a waiting run or a hook, and end the exclusions after a stall whose timeout doubles | Chosen first, and [replaced by id bounds](sender-with-hook-deadlocks-shard-move.md) |

The rule applies while any record that delays a release waits for a signal or a callee, and to all shards that are still owned. It therefore also fixes
[remote children](remote-signal-child-deadlocks-shard-move.md) and [senders of the same method](same-method-sender-deadlocks-shard-move.md).

**Cost and limits.** More calls run on the old owner before the release. If a wait exceeds the first stall timeout, 14 s by default, new waiting runs are accepted,
and the move takes a multiple of that wait. It cannot end while each new run needs a later call of its own method, since the two cannot be told apart before they run.

**Tests.** `TestOldOwnerRejectsNewParentOfRunThatWaitsForSignal` and `testdata/bugs/shards/signal-child-starves-shard-move` failed without the fix.
`TestSenderAdmissionServesSendersAndEndsRelease` checks that the rule terminates.
