# Under a 0579392 leader, other nodes do not report a re-drive

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Status.RedrivenAs` is empty for a call that was re-driven. It happens at other nodes while a 0579392 node runs the instance. Ask that
  node, or finish the upgrade.
- **Cause:** The old leader's response has no such field.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier argument:** No request between nodes makes 0579392 return the field, and the asking node need not have a
  replica. Refusing the status of every failed call during the upgrade would hide its state too.
- **Review:** The old leader's response is the same with and without a re-drive, so only a refusal could be exact, and it would fail `GetStatus` for every
  failed call in a plain upgrade.
- **Failed attempts:** In a prototype of 29 lines, a node read the field from its own replica after such a response about a failed or cancelled call. The script passed.
  But a follower applies commits later: 20 of 20 reads directly after a re-drive still lacked the field. With `Reader.WaitUntilCurrent` before the read, 0 of 20 did,
  and each took 1.9 to 2.0 s, against at most 26 ms. In a plain upgrade, that would delay each forwarded status of a failed or cancelled call, and each wait for one.
  Neither helps a node without a replica, and neither was kept.
- **Test:** `testdata/bugs/upgrades/old-leader-status-lacks-redrive` asserts the refusal, and that no call is lost.
