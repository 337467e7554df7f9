# Under a 0579392 leader, a forwarded `Submit` runs after its timeout

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A handler runs after its call's timeout. It happens when a `Submit` is delayed on its way to a 0579392 leader. Finish the upgrade, or
  check a deadline of your own in the handler.
- **Cause:** The old leader counts the timeout from the request's arrival.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier argument:** This is an argument, not an attempt. The submitter already subtracts the time until it sends. A delay after that is visible only to
  the old leader, which reads either a duration or a wall time, and reports no reading of its clock. A wall time would expire calls early whenever
  that clock is ahead. Waiting for an upgraded leader would stall every `Submit` with a timeout during a plain upgrade.
- **Review:** No complete fix exists. The old leader commits and sends the call on its arrival, and a delayed frame equals a prompt one. Closing the
  connection or cancelling at the timeout would only race with that frame. Waiting is possible, at the cost above, and was not chosen.
- **Test:** `testdata/bugs/upgrades/old-leader-forwarded-submit-outlives-timeout` asserts the refusal, and that no call is lost.
