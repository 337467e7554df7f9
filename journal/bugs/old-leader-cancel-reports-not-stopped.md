# Under a 0579392 leader, the only cancel reports that it did not stop the call

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `WaitCancel` reports a cancelled call without `Stopped`, although this cancel stopped it. It happens when a 0579392 leader fails during
  the cancel. Rely on `State` until the upgrade is complete.
- **Cause:** The old leader stores no token, so the repetition after the failover is a second cancel.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier argument:** No fix is possible; this is an argument, not an attempt. The record is the same if the first attempt was lost and another client's cancel
  stopped the call, and `Stopped` would then be wrong. The old leader draws the token, and only its lost response has it.
- **Review:** The proof holds. Waiting adds no evidence, since the token is lost with the old leader. An error in place of the answer would withhold `State`,
  which is true, and the client's repetition would be a further cancel without `Stopped`.
- **Test:** `testdata/bugs/upgrades/old-leader-cancel-reports-not-stopped` asserts the refusal, and that no call is lost.
