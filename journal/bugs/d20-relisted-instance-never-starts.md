# D20: a removed instance that was listed again never started

**Found by** the model tester `membership`.

**Symptom.** After three removals, two of the names could not be used again, and the third got its old rows back.

**Cause.** The group of an unlisted instance got no placement and did not count in `Shutdown`, so later removals took its majority.

**Fix.** Such a group is placed, and counts in the `Shutdown` of other nodes. The name therefore always starts again.

**Rejected.** Deleting the group. One node's directory is no decision, and the old database may be listed again, which needs the other copies.

**Cost.** A removed instance keeps all its copies on the other nodes.

**Remains.** With replicas, an empty disk under that name gets the drained database with its rows, as any empty disk does. An empty instance needs a new name.

**Test.** `TestRemovedInstancesStartWhenTheyAreListedAgain`.
