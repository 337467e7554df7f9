# A forwarded start time keeps the error of the leader's clock

- **Found by:** a model tester.
- **Symptom:** A follower submitted a call with a start time in 2 minutes to a leader that was 3 minutes behind. After a failover the call ran at once.
- **Cause:** `ShiftAbsoluteTimes` converted the start time to the leader's wall clock, and the record then followed the wall clock of each later leader.
- **Fix:** A converted start time is stored with the offset of the deadline clock, like a delay. That needs database format 9.
- **Test:** `TestForwardedStartTimeIsKeptThroughFailoverFromWrongClock`, and `testdata/bugs/calls/forwarded-start-time-keeps-clock-difference`.
