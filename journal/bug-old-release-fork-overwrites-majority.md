# A fork that 0579392 nodes made overwrites upgraded voters (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Confirmed rows disappear, and `callkernel status` exits with 0. It takes an unfinished upgrade from 0579392, a disk image from a time
  of one copy, and a partition with two old spare nodes. Start no old disk image before every node is upgraded.
- **Cause:** A fork of 0579392 is recognized only while the logs overlap or the follower is ahead (`journal/bug-a3-*`). The script restarts the fork's
  nodes and makes its log the longer one.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-release-fork-overwrites-majority`, which is expected to fail.
