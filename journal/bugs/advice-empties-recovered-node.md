# The advice after a restore named a node of the recovered instance

**Found by** reading. The model tester `remaining` reproduced it: the former nodes of a restored instance returned, and `status` or `replicas` advised an empty disk for a node with the current data.

**Cause.** Each group reported the other as foreign, with the same advice. Replication cannot know which is current.

**Fix.** The node adds the advice, from who runs the instance. Only the group that alone runs it names the other's node. The other group names its own, and with no runner or two, both say to keep the disks.

**Cost.** A 0579392 node still gives the old advice. `replicas` still shows the leader with the later term, which can be the replaced one.

**Test.** `TestReplacedGroupAdvisesEmptyingNoNodeOfItsSuccessor`, seen failing without the fix.
