# One upgraded pod of three raised the databases to format 7

**Found by** a model tester. Two pods of 0579392 were missing from DNS for 13 s, and could then not run the instances that the third had run.

**Cause.** `raiseDatabaseFormat` ignored dead nodes, and a node is declared dead without a majority.

**Fix.** While the record has a dead node, the format rises only once the service has replaced it: it has as many active nodes as replicas, no group of the deciding node has a dead member, and every instance has a replica that answers.

**Costs and limits.** A service that is short of nodes keeps its format. A node that returns after it was replaced cannot be told from a removed one, and is reported as outdated.

**Tests.** `TestFormatDoesNotRiseWhileDeadNodesAreNeeded`, and `testdata/bugs/upgrades/canary-raises-format-without-old-pods`, which was seen failing without the fix.
