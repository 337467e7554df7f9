# An image of a one-node service leads alone (limit)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A node returns old rows and confirms writes that the real instance lacks. It happens when a disk image and directory file from the time
  of one node start in a partition. Delete such images after growing a service, and keep the directory file outside them.
- **Cause:** Neither the image nor its directory names another node, so it has nobody to ask.
- **Fix:** None is possible. The disk, the directory and the silence of the network are the same as after the reboot of a service that still has one node, which must run.
- **Second reading:** The argument holds. The grown group could dial the image, but not through the partition. A missing restart proof shows only
  a reboot, and waiting for an operator after that would stop every service of one node at each reboot.
- **Test:** `testdata/bugs/replication/one-node-image-leads-alone`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g8). A single copy needs `replicas: 1`, and the script asserts that default.
