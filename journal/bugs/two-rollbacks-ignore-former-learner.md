# Two rolled-back disks ignore a replica that was a learner

- **Found by:** an audit (A29), as the limit of [an earlier fix](two-rollbacks-ignore-third-replica.md), and confirmed on real processes.
- **Symptom:** Two disks are rolled back to a time at which the third replica was demoted, and start while that is down. `View` lacks a confirmed row that the third has.
  When it returns, the instance stops and reports two histories.
- **Cause:** A start without a restart proof waits for the voters of its own configuration, and both disks list only each other.
- **Failed attempt:** While no voter was running, such a start waited for every learner too. The script passed, and the instance continued with the row when the third node returned.
  But `TestRemainingVotersRestartFreelyAfterDemotion` failed: after the loss of one node and a later power loss, the instance committed nothing. G9 promises that it does, so this was not kept.
- **No fix keeps G9.** Take the disks as they were at the snapshot. In one history the third node is gone for good, and both hosts lose power at that moment. In the other it returns, the group commits, and both disks are rolled back.
  The two nodes then have equal disks, no proof, the same directory and a silent third node, and the clock does not differ if the power stays off as long. G9 requires a commit in the first, and any answer is stale in the second.
  The second has lost a majority of the disks, which is [the limit of G8](../../docs/guarantees.md#the-limit-of-g8).
- **Fixed part:** They now wait for a third node [that is running](rolled-back-voters-outrun-running-learner.md).
- **Test:** `testdata/bugs/replication/two-rollbacks-ignore-former-learner`.
- **Outcome:** Fixed: [a cold start](../cold-start.md) needs every copy, at the price of that wait.
