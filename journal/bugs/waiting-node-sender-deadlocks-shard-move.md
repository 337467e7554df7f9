# A shard move did not end if the sender waited for a child and signalled through the Node

- **Found by:** the model tester `handoff`. A regression of the [admission rule](sender-with-hook-deadlocks-shard-move.md).
- **Symptom:** Under steady bookings the shard stayed held, and approvals failed with `wrong_shard`.
- **Cause:** The old owner saw only the signals of its own transactions. It took the approving method for a receiver, which only a stall admits, together with new bookings.
- **Fix:** A signal or cancel through a `Node` reports the method of its attempt as a sender.
- **Limit:** A method that waits, and sends with an unrelated context or through another method, is still not recognized.
- **Test:** `testdata/bugs/shards/waiting-node-sender-deadlocks-shard-move`. It has no Go test.
