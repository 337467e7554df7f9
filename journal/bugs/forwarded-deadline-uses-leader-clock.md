# A forwarded deadline is compared with the clock of the leader

- **Found by:** a model tester.
- **Symptom:** With the leader 3 minutes ahead, a `Submit` at a follower with a deadline in 60 s was cancelled at once. With it behind, a call took effect after its deadline.
- **Cause:** The request carried the absolute time, and only relative times were translated.
- **Fix:** The request also carries the wall time of the submission, and the leader shifts the deadline and the start time by the difference, if that exceeds 100 ms. Sending the
  remaining time as a timeout was rejected, because a timeout counts from the start time, and a deadline before that must be refused.
- **Test:** `TestForwardedTimesFollowTheClockOfTheSubmitter`, and `testdata/bugs/calls/forwarded-deadline-uses-leader-clock`.
- **Cost:** Such a `Submit` reads the clock of the leader, once in 10 s.
