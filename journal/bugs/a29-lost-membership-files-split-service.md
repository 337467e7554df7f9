# A29: three lost membership files split a service

**Found by** an audit, and confirmed on real processes.

**Symptom.** Three of five nodes lost the file `membership`, and saw only each other for 400 s. They drew a second deployment id, and both sides refused each other after the partition. No commit was lost.

**Cause.** That file had the only copy of the id, and a formed service without one looks like the end of an upgrade.

**Fix.** The file `deployment` has a second copy, which a formed service takes instead of a new id. The same run then ended with one deployment.

**Remains.** The [loss of both files](lost-deployment-files-split-service.md) has the old result. The log would be the better location, but 0579392 could not read it then.

**Test.** `TestPartitionWithoutMembershipFilesKeepsDeploymentID`, which fails without the fix.
