# Two rolled-back disks ignored a third replica

**Found by** the model tester `remaining`. Both nodes of a service were rolled back to before it gained a third, which was down, and they answered without its commits.

**Cause.** A start without a restart proof waited only for the voters of its own configuration. Both disks had the configuration of two, so they confirmed each other.

**Wrong argument.** This was first taken for a power loss after a demotion, which must not wait. But a demoted node stays a member, and here the group has only two.

**Fix.** If both members of a group of two start without a proof and the replica count is above 2, they also wait for every other listed node, or for the live nodes
of the record with DNS. The names come from the directory, since the old record lacks them. A running voter still confirms the other one alone.

**Cost.** Such a pair also waits after a reboot of both while a third node is listed but has never joined, or is [still listed after `callkernel force`](forced-pair-waits-after-each-reboot.md). `status` names the node.

**Limit.** A rollback of two disks to a time at which the third [was a learner](two-rollbacks-ignore-former-learner.md) looks exactly like a reboot after a demotion. DNS needed [a second fix](dns-pair-rollback-loses-row.md).
Replication tolerates the rollback of a minority only.

**Tests.** `TestRolledBackPairWaitsForThirdNode`, seen failing without the fix, and `testdata/bugs/replication/two-rollbacks-ignore-third-replica`.
