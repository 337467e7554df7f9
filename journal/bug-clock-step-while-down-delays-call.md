# A backward step of the clock during downtime delays rejected calls (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Calls stay pending although their callee would accept them. It happens when the clock steps back while their caller is down, just after
  they were rejected, and lasts as long as the step. Keep the clocks synchronized.
- **Cause:** The end of the backoff is stored as a wall time, and is corrected only for a step that the process observes.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/clock-step-while-down-delays-call`, which is expected to fail.
