# A node that used `Open` could never start again during the change to `OpenNode`

**Found by** a model tester. The changed nodes set `SchemaVersion`, and restarted while it was down.

**Cause.** They knew only from its reports that it was pinned. After their restart they ran its instance, and raised the version above the 0 of `Open`.

**Fix.** The node's entry in the membership record says that it is pinned.

**Costs and limits.** The entry has that field only once every node reads format 7, which the documented change requires. A node that has changed cannot return to `Open` after a `SchemaVersion` was stored. That refusal is the purpose of the version, so the docs say to leave it at 0 during the change.

**Tests.** `TestRestartedNodesLeaveInstanceToAbsentNodeThatUsesOpen`, and `testdata/bugs/sql/schema-version-blocks-open-node`, which was seen failing without the fix.
