# A shard move did not end if the waiting method also cancelled a timer

- **Found by:** the model tester `handoff`. A regression of the [admission rule](sender-with-hook-deadlocks-shard-move.md).
- **Symptom:** Under steady bookings that set a timer, wait for an approval and cancel the timer, the shard stayed held, and approvals failed with `wrong_shard`.
- **Cause:** The cancel made the booking method a sender. Its new runs lay above `senderBound`, so their approvals were rejected until a stall, which admitted further bookings.
- **Fix:** A second bound, `extendedBound`, covers those runs. It admits the likely senders that have neither waited for a signal nor set a timer.
- **Rejected, by analysis:** Admitting them while any receiver is open does not end if their own children or hooks create receivers.
- **Cost:** Such a move can last one more lifetime of a record.
- **Limit:** The cycle remained if both methods send, and both wait for signals or set timers. [Ranks](two-receiving-senders-stall-shard-move.md) have since replaced the second bound.
- **Tests:** Two mixes of `TestSenderAdmissionServesSendersAndEndsRelease`, which failed without the fix, and `testdata/bugs/shards/receiver-that-cancels-deadlocks-shard-move`.
