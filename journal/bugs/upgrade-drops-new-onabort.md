# 0579392 skips a new `OnAbort`

- **Found by:** reading the limits of [an earlier fix](upgrade-drops-new-compensation.md). A model tester reproduced it.
- **Symptom:** `OnAbort` does not run for a run that an upgraded node started. It happens when the deploy that upgrades from 0579392 adds the hook, and an old node handles the cancel. Add the hook in a later deploy.
- **Cause:** No stored field makes 0579392 wait for an `OnAbort` that it lacks.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Failed attempt:** The upgraded node stored `AbortPending` when it started the run. The script still failed. In 0579392, `finishRun` decides from the
  state, the attempt count and its own registrations, and otherwise calls `closeRun`, which clears the flag and deletes the request and the steps.
- **Why no fix is possible afterwards:** The hook needs that request and those steps, and a cancelled run is closed alike whether or not the hook ran.
  Running it later would repeat it for each service that has it in both releases. No message of 0579392 lists its hooks, so the only safe wait is to start
  no run of any method with `OnAbort` before the last node is upgraded. That stops those methods in every plain upgrade, and for as long as a canary runs.
- **Test:** `testdata/bugs/upgrades/upgrade-drops-new-onabort` asserts the refusal, and that no call is lost.
