# Steady calls that wait for calls of their own method starve a shard move (fixed)

- **Found by:** reading the limits of [the rule](sender-with-hook-deadlocks-shard-move.md).
- **Symptom:** The old owner does not release the shard while the traffic lasts, and rejects its calls for doubling periods.
- **Cause:** Each run waits for a signal from a later call of the same method.
- **Why no admission rule fixes it:** The kernel does not read requests, so a sender and a new waiter are indistinguishable until they run. Rejecting both leaves the open runs waiting,
  and accepting both adds runs. A fix would have to move open runs and their steps between databases, which was not attempted.
- **Workaround:** Stop the calls that start such runs, or send the signal from another method.
- **Test:** `testdata/bugs/shards/steady-same-method-senders-starve-shard-move`, whose control stops the traffic.

**Since then.** [A shard never changes its instance](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
