# A final state waits for a hook that reads an unconfirmed call

**Problem.** `OnResult` commits with the final state of its call. A hook that reads another call can meet an unconfirmed one, and was then
postponed alone. A model tester saw a done charge of an unpaid booking in 55 and 109 of 8,000 snapshots, without a fault.

| Option | Result |
|---|---|
| Give the hook the stored record | It could contradict a `Wait` that has returned (G4) |
| Apply the deferred outcomes before every hook | An outcome can still arrive while the hook runs |
| **Apply them after a discarded run, and run the hook again** | Chosen for the outcomes of this leader. The discard stops further deferrals, so a third run is the last |
| Block the writer until the callee answers | One unreachable callee would stop the instance |
| **Roll the transaction back, and ignore the final status until the other call is confirmed** | Chosen for inherited calls. The status is not acknowledged, so this is a lost message, which the protocol already handles |

The options were compared by reading. The hold is only in memory, since the next leader runs the hook again and so finds it again.

**Cost.** After a failover, a batch with such hooks runs twice. The result of such a call is not visible while the callee of the other call is unreachable.

**Limit.** A call that ends at its caller, by a cancel or a deadline before its delivery, has no status to ignore. Its hook is postponed as before.
