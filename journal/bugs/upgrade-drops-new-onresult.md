# The deploy that upgrades from 0579392 drops a new `OnResult` hook

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A hook that is added in that deploy does not run for the calls that an old node finishes.
- **Cause:** 0579392 decides by its own registrations alone, and stores no field of a forwarded call that could change that.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Failed attempt:** An upgraded leader gave each such call the failure count that makes 0579392 [wait for `OnCompensate`](upgrade-drops-new-compensation.md).
  The hook ran for 13 of 30 calls. In 0579392, `finishCall` overwrites `ResultPending` from its own registrations, whatever the record says.
- **Why no complete fix is possible:** The test's other calls are forwarded to an old leader, which stores no such marker. Their records are the same
  whether it ran the hook or had none, and no message of 0579392 lists its hooks. Running the hook later would repeat it for every service that has it in
  both releases. Holding each such `Submit` until the upgrade ends would stop those services for their whole rollout.
- **Not attempted:** 0579392 clears the marker if it runs the hook. So a scan after the upgrade could find the calls that a new leader stored and an old
  one finished without it. That covers only calls that are open across such a failover, and the upgrade step would stay.
- **Test:** `testdata/bugs/upgrades/upgrade-drops-new-onresult` asserts the refusal, and that no call is lost.
