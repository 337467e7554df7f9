# A shard move does not end if two methods both send and receive (open)

- **Found by:** the model tester `windows`. It is a regression of the admission rule since 50a2c38c: a2f3810d released the shard in 1.4 s.
- **Symptom:** `book` waited for a signal and cancelled a call, and `approve` sent that signal and set a timer. The move had not ended after 50 s, and with a `RejectionTimeout` of 10 s, 2 to 8 approvals failed.
- **Cause:** `SenderAdmission.IsAdmitted` takes both methods for receivers that send, so neither gets [the extended bound](bug-receiver-that-cancels-deadlocks-shard-move.md).
- **Fix:** Not attempted. Signals and cancels could be recorded separately. The former rule starved other moves.
- **Test:** `testdata/bugs/windows/two-receiving-senders-stall-shard-move`, which is expected to fail.
