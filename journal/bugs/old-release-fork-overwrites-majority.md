# A fork that 0579392 nodes made overwrites upgraded voters

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Confirmed rows disappear, and `callkernel status` exits with 0. It takes an unfinished upgrade from 0579392, a disk image from a time
  of one copy, and a partition with two old spare nodes. Start no old disk image before every node is upgraded.
- **Cause:** A fork of 0579392 is recognized only while the logs overlap or the follower is ahead (`journal/bugs/a3-*`). The script restarts the fork's
  nodes and makes its log the longer one.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Failed attempt:** With 44aeac48, a voter asked its own voters before it gave up its database for a snapshot or a removal with other voters. That passed the script,
  but [one old disk then stopped a healthy instance](old-disk-reports-fork.md), which is far more likely, so it was undone. A flag in each reply for a log that ends before its floor might repair it, and was not tried.
- **Changed script:** It searched the files for the row, and once found it in a file that was no longer in use. The model tester `forks` made it require the row from `View`.
- **Test:** `testdata/bugs/upgrades/old-release-fork-overwrites-majority` asserts the refusal, and that no call is lost.
