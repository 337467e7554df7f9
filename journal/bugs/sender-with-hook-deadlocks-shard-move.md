# A sender of signals that left a hook deadlocked a shard move

**Found by** the model tester `moves`. A regression of 50a2c38c.

**Symptom.** The move did not end, and 34 of 40 approvals failed after a `RejectionTimeout` of 20 s.

**Cause.** The old owner excluded a method at its first hook. A stall ended the exclusion only until the next call, and doubled the timeout, so each stall served one sender.

**Fix.** Id bounds replace the exclusions. The comment of `handoff.SenderAdmission` has the rule, and the arguments that each sender is served and that the release ends.

| Rejected option, by analysis | Outcome |
|---|---|
| Always accept a method that has sent a signal | Its own hooks justify its next calls, so the move never ends |
| Accept every short handler while a record from before the move waits | The runs accepted since lose their sender, and a handler that sets timers doubles the move |
| End a generation at the first progress | One sender per stall again |

**Cost and limits.** A generation accepts every call until its records have closed. If waits exceed the first timeout, 14 s by default, steady traffic can prolong the move
by one such wait per doubling of the timeout. A sender that itself waits, and whose method has not been seen to send, is rejected until a stall, which can come after its `RejectionTimeout`.
[One case](steady-same-method-senders-starve-shard-move.md) has no solution.

**Tests.** `TestOldOwnerAcceptsEachCallThatCancelsTimerAndLeavesHook`, which failed without the fix, `TestSenderAdmissionServesSendersAndEndsRelease` with nine traffic mixes, and `testdata/bugs/shards/sender-with-hook-deadlocks-shard-move`.
