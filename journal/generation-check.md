# A returning node checks the generations before it commits

A restore can replace every node of a group. If those return with their disks, they are a majority, and nothing in their group says that it is retired.
[They confirmed calls](bugs/returning-retired-group-confirms-updates.md) until a record with the new generation happened to arrive.

## Options

Only the last one was built.

- **Wait after a start only.** The case has no start: its nodes are paused, and continue as leaders with their engines open.
- **Let each new engine wait for its peers in other services,** as a single copy does. It has the same gap, delays each failover, and does nothing for a service without peers.
- **Abort the engines after a pause.** That would cancel the long handlers of a service whose hosts were all suspended for a moment.
- **Delay commits until the service's own nodes have answered.** Their record already has the generations, so it needs no message or format.

## The rule

Each reconcile lets the node's engines commit for the interval of a quiescent tick plus 1 s, which is 2 s by default. The writer compares that time with the clock before a commit,
because after a pause it can run before the reconciler does. Once it has passed, the node looks its DNS name up again, and opens a new report connection to each listed node.
An existing connection could first deliver frames from before the restore. The check ends when each node's record is merged or two dials of it have failed, or after 2 s.
A transaction that has waited is rolled back if the lock then has a later generation.

A failover between running processes starts no check. Neither does a node that starts with an empty disk, or a service with one copy, which asks its peers at each start.

## Cost

Simulated time from the start of the nodes until the instance runs, in a service of three nodes from DNS, over 9 seeds:

| Nodes | Without the check | With it |
|---|---|---|
| All restart | 555 to 595 ms | 560 to 595 ms |
| Two restart, and the third refuses connections | 285 to 295 ms | 285 to 295 ms |
| Two restart, and the third is paused | 290 to 295 ms | 2.01 s |

Each commit has one more reading of the clock and of the directory's pointer. That was not measured.

## What remains

- Old nodes that reach no new node within 2 s, or whose DNS answer or directory lacks the new nodes, commit until a peer fences them. To them it is a partition or an outage of
  the other nodes, in which a majority must keep committing. The same holds after a partition without a pause.
- A pause that the monotonic clock omits, as in the suspension of a host, is not noticed. Neither is one that begins during a check.
- A commit that was already proposed when the pause began is confirmed afterwards. Reads are not delayed, so they can show the retired database until it is fenced.
