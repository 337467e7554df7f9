# Membership is stored, never inferred

## The problem

At b70e4a4 a node derived four things from whoever it could see: the replica count, whether the instances existed, the placement, and its own
right to leave. Each ordinary operation that changed the view therefore lost data. Removing a dead node's line deleted the second copies.
A restart with a partial DNS answer and `init` formed second groups. `Shutdown` returned nil with the only copy. One broken link passed an instance
round to term 1,858. `internal/integration` has a test for each input, and each of those fails on b70e4a4.

## Where the record lives

| Option | Result |
|---|---|
| A Raft group for the record, as etcd has | Rejected untried. It needs its own members, formation and majority, which is the same problem one level up. A service that has lost that majority could not replace a node |
| A table in the first instance | Rejected untried. A node without a replica of that instance would know nothing after a restart, and those nodes formed the second groups |
| **A file on every node, merged entry by entry** | Chosen. No change needs a quorum, any connected set of links converges, and Raft stays responsible for safety |

A merge can be briefly wrong, for example when a partition declares its other side dead. That can only start a copy: a group adds a replica before it
removes one. Placement waits 300 ms for a change to settle, which is longer than a refutation takes.

Reports carry a digest. The record goes only to a node whose digest differs: to each new connection, and otherwise to four per pass. A service at rest sends none.
A simulated first start of 60 nodes with 120 instances took 26.6 s of CPU, because each report caused a pass over all connections. With a pause of 20 µs per
connection between passes it took 6.7 s, and 93 s for 200 nodes with 400 instances. Those are single runs on a busy machine.

## Decisions

**The replica count** was first a value with a version that any directory could overwrite. Two directories that disagree would then overwrite it in turn.
Each entry now has the count that its node asks for, and the service's is the maximum. It falls when the last directory says so, with no further state.

**Death.** "No node has heard it" cannot be decided locally, and the nodes of a service without an instance count hear only their neighbors. A node is
therefore first suspected, and refutes that by any path. This also ended a second problem. A rule that a missing line means death made a node with a
late directory kill a new node again and again. With suspicion, the disagreement writes an entry every few seconds and moves nothing.

**The deployment id.** The first plan took the group id of the first instance, which Raft already agrees on. Without an instance count, "first" depends
on the directory, so two ids could appear and split a healthy service for good. The first node now draws the id once all nodes report the same saved record.
Records without an id merge freely, so two overlapping first starts become one. An upgrade works the same way: a node of b70e4a4 reports no digest, so the
id appears when the last one is gone.

**Joining.** The node that received production's rows was empty, so an id alone would not have helped: it would have adopted production's. An inbound
connection therefore proves nothing, and an empty node from DNS needs both directions. That would strand new nodes whose DNS no longer lists the old ones,
so an equal DNS answer at both ends counts too. The id travels in the greeting, which covers replication, requests and reports at once.

**Disk ids** were planned and dropped. A replica that returns empty is recognized and refilled by its group, and no rule needed them.

**Leaving.** A pod cannot tell a restart from a scale-in. Letting one node at a time go without a copy would make rolling restarts free, but would leave
every scale-in at two copies. `Shutdown` of a node from DNS still moves its replicas, and `ShutdownForRestart` is for a program that knows better.
Two nodes that leave together could each count on the other, so a copy counts only once its node has reported the record with the departure.

**Sole voters.** An old image and a real upgrade have the same disk. The only voter of an instance with a higher count now needs answers from a majority
of its placed nodes, and a node without replication answers through its report. A release before b70e4a4 sends no report, so its upgrade needs `replicas: 1`
for a while. The guesses at whether a group had existed (`KnownMembers`, `RestartedMembers`) are deleted. `GrowthID` and `SoleVoterIndex` are not: a node
of b70e4a4 can still fork during a rolling upgrade, and so can an image whose only answer comes from a learner that missed the growth.

## What the simulator found

The `operator` scenario failed 96 of 200 seeds on b70e4a4. Readiness and the restart proof account for a part of that.

| Symptom | Cause | Fix |
|---|---|---|
| `Shutdown` failed although the group had removed the node | A removed replica gets no heartbeat, and most of its stale voters had exited | It keeps waiting while any node runs the instance |
| `init` on three new nodes formed a second service | Only another service knew the first | The first node asks up to three nodes of every other service |
| Three nodes whose lines were removed together could not leave | Nobody could dial them, or accept their certificates | The record has the address of each listed node |
| New nodes formed a second service when the old lines were removed before any had joined (1 of 4,000 seeds) | Their directory then looked like a first start, and the only peer refused them | A node that has not joined waits for every node that its process has seen listed, and all founders must have heard all of theirs |
| `Shutdown` waited 5 minutes for nothing | A removed replica found itself among the leaving members that fill a short placement, and so never accepted its removal | A replica without a leader leaves itself out |
| A restart stopped an instance (a real-process test) | The node left during a joint configuration, whose former voters were it and one other | It waits for the end of that |
| No commit for 9.6 s while a node pool was replaced (the testbed) | Leaving nodes stopped their kernels, and then waited for the new nodes' DNS | A node that waits runs its instances unless a voter stays |
| The third of three nodes left with nil, lost its disk, and a reboot of another then needed `force` (an audit) | With no node to take its copies, it stayed a voter | It is demoted first, and keeps its copies as a learner. The price: after a full stop in turn, the last two nodes must both start |
| Three of five nodes lost the file, saw only each other in DNS, and drew a second id (an audit) | That looks like the end of an upgrade | A formed service draws no id within 5 minutes of a death. A longer partition needs the [second copy of the id](bugs/a29-lost-membership-files-split-service.md) |
| Three scripted tests changed their results | Reading an instance's peers delayed every start by one turn of the writer | It runs in the background, and only beside a service with an instance count |

## What remains

A listed service whose disks are all empty, while no other service that knows it can answer, looks exactly like a first start.

The first version compared ids only within a service. A caller that dialed the stale address then still ran its calls in staging, in three runs of three. It now
expects the id of its oldest link to a node that is still listed. Storing that id was rejected, since a service that is restored gets a new one. A caller whose very
first link went to a stale address still ran its calls in staging (`TestFirstLinkToAnotherDeploymentCarriesNoCall`, at c4d60d8). So the first link to an address from DNS
now opens no stream until a second node shows the same id, or two further dials have ended without contradicting it. Asking every address was rejected untried, for its
connections in a large service. A DNS answer in which two of the three dialed nodes belong to one other deployment still misleads a new caller, as does a wrong address
in the directory, and a single copy has no id. Separate authorities prevent all three.
