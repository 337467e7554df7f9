# A backward step of the clock during downtime delays rejected calls

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Calls stay pending although their callee would accept them. It happens when the clock steps back while their caller is down, just after
  they were rejected, and lasts as long as the step. Keep the clocks synchronized.
- **Cause:** The end of the backoff is stored as a wall time, and is corrected only for a step that the process observes.
- **Fix:** From format 7, `Meta.BackoffEnd` stores the latest such time. A process that finds it more than one backoff ahead ends the backoffs, as
  after a step that it observes. That also covers a failover to a clock that is behind.
- **Cost:** A commit with a rejection can rewrite the meta record.
- **Test:** `TestBackwardClockStepDuringDowntimeDoesNotDelayARejectedCall`, and `testdata/bugs/calls/clock-step-while-down-delays-call`.
