# `OnResult` wrote to the former owner of a shard

**Found by** the model tester `waits`.

**Symptom.** `status` approved the copy of the rows while a keyed handler's call was open. Its hook then marked the booking as paid at the old owner.

**Cause.** A release waited for runs, but not for the calls, hooks and timers that they had left. `OnFire`, the `OnCompensate` of a detached child,
and the calls of `OnAbort` and of other hooks had the same defect, and so had the re-drive of such a call after the move.

**Fix.** A call or timer stores the shard of the run or hook that made it (`OriginShard`, format 7). It has an entry in `ShardIndex` while a hook may
still run. The release waits for those entries, traces start at them, and `status` names three. A re-drive whose `OnResult` would run after the release needs `--force`.

**Rejected.** Waiting for calls without a hook: a delayed call with a routing key is the way to schedule work that follows its shard.

**Cost and limits.** One index entry per such call, except in a service that sets `instances`. A timer delays the move until it fires or is cancelled.
Calls from outside a handler or hook, and those from before format 7, have no shard. A hook that a deploy adds counts from the call's next change.

**Tests.** `TestOldOwnerKeepsShardForResultHookAndItsTimer`, `TestOldOwnerKeepsShardForCompensationOfDetachedChild`,
`TestOldOwnerRunsCallWhoseHookKeepsItsShard`, `TestRedriveIsRefusedAfterReleaseOfShardThatItsHookWrites` and
`testdata/bugs/shards/onresult-writes-to-former-owner`. All failed without the fix.
