# `status` exited with 0 while nodes could not read the databases

**Found by** a model tester. A rollback that waited for `status` after each node stopped every instance.

**Cause.** Only the problems of instances decided the exit code.

**Fix.** Any problem that a node reports gives exit code 6. A silent node still counts only through its instances.

**Costs and limits.** An unused backup, a node of another deployment or a broken link now stops such a rollout too.

**Tests.** `TestProblemOfNodeDecidesExitCodeOfStatus`, and `testdata/bugs/upgrades/status-approves-rollback-until-outage`, which was seen failing without the fix.
