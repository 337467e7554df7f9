# The loss of `membership` and `deployment` splits a service

**Fixed** by [the lock](../only-init-creates.md). Nodes no longer draw ids. A disk with data and no id takes that of the lock. The rest of this file describes b445def9.

- **Found by:** an audit, as the remainder of [A29](a29-lost-membership-files-split-service.md), and confirmed on real processes.
- **Symptom:** The three nodes with the replicas, of five, lose both files and restart while the network and DNS show them only each other. They draw a second deployment id.
  After the partition both sides refuse each other, and `status` says so. The instance kept running with its row.
- **Cause:** Only those files have the id, and a formed service without one looks like the end of the upgrade from 0579392.
- **Fix:** Open, and not attempted. A fix is possible: store the id in the log, or in each database once it has format 7. That changes a format, which would have needed a test of an upgrade.
- **Test:** `testdata/bugs/membership/lost-deployment-files-split-service`.
