# A shard move did not end if two methods both sent and received

- **Found by:** the model tester `windows`. It was a regression of the admission rule since 50a2c38c: a2f3810d released the shard in 1.4 s.
- **Symptom:** `book` waited for a signal and cancelled a call, and `approve` sent that signal and set a timer. The move had not ended after 50 s, and with a `RejectionTimeout` of 10 s, 2 to 8 approvals failed.
- **Cause:** `SenderAdmission.IsAdmitted` took both methods for receivers that send, so neither got [the extended bound](receiver-that-cancels-deadlocks-shard-move.md).
- **Fix:** Senders have four ranks: those that wait for signals and only cancel, those that wait for signals and send them, those that set timers, and the rest. The bound of each rank covers
  the records that the higher ones have left. The script's shard was released after 3.8 s.
- **Cost:** A move with all four ranks can last two more lifetimes of a record.
- **Limit:** By analysis, two waiting methods of one rank remain like [senders of the same method](steady-same-method-senders-starve-shard-move.md), and so does a sender of a higher rank than its receiver.
- **Tests:** Two mixes of `TestSenderAdmissionServesSendersAndEndsRelease`, seen failing with the former ranks, and `testdata/bugs/shards/two-receiving-senders-stall-shard-move`.
