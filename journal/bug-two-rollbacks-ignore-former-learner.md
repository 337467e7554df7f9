# Two rolled-back disks ignore a replica that was a learner (open)

- **Found by:** an audit (A29), as the limit of [an earlier fix](bug-two-rollbacks-ignore-third-replica.md), and confirmed on real processes.
- **Symptom:** Two disks are rolled back to a time at which the third replica was demoted, and start while that is down. `View` lacks a confirmed row that the third has.
  When it returns, the instance stops and reports two histories.
- **Cause:** A start without a restart proof waits for the voters of its own configuration, and both disks list only each other.
- **Fix:** Open, by argument and without an attempt. The two nodes have the same inputs as after a reboot of both while the third is still demoted.
  Waiting for the learner too would exclude it, but that reboot would then need `force` whenever the third node is gone, which is the stall that a demotion exists to end.
  So this is a choice, and no impossibility. Replication tolerates the rollback of a minority only.
- **Test:** `testdata/bugs/remaining/two-rollbacks-ignore-former-learner`, which is expected to fail.
