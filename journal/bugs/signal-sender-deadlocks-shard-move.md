# A shard move waited for a run whose signal it rejected

- **Found by:** the model tester `records`. The model tester `clients` had suspected it.
- **Symptom:** A keyed run waited for a signal, the call whose handler would send that was rejected with `wrong_shard`, and the move did not end.
- **Cause:** The old owner accepted only calls that a trace had reached, and a wait for a signal has no edge.
- **Fix:** While a run of the shard waits for a signal, the old owner accepts calls of every method but those of such runs. A caller that already has
  the new directory offers a rejected call to the holder after 1/32 of `RejectionTimeout`, or at once if it is the holder.
- **Cost and limits:** Unrelated calls of that shard also run on the old owner, and can delay the release. Only the 64 oldest open runs of the shard
  are examined. A sender is still rejected if it has the method of a waiting run, or a key in another moving shard: accepting those would let new
  calls keep shards for ever. [A later rule](signal-child-starves-shard-move.md) has replaced this one.
- **Test:** `TestOldOwnerAcceptsCallThatMaySendAwaitedSignal`.
  That and `testdata/bugs/shards/signal-sender-deadlocks-shard-move` failed without the fix.
