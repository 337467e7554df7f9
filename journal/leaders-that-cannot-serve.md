# Leaders that cannot serve

## Problem

At b70e4a4 a leader could hold an instance that nobody could use. A backup on the preferred node stopped all commits for 29 of 30 s, because the
predicate that chose a successor was weaker than the one that granted a `Writer`. A leader that received from other services but could not send to
them never failed over. A `Setup` or a transaction function that hung kept its instance forever.

## One predicate

`findObstacle` now decides campaigns, successors, reports and the `Writer`. A follower cannot see a backup's lock before it has something to apply, so an
idle instance can still move there. The write then fails at once, the instance moves on, and the obstacle stays until a write succeeds.

## Kernels that hang

| Option | Result |
|---|---|
| A fixed timeout for `Setup` | A `Setup` that is slow on every node never finishes, and a migration takes minutes |
| Give up only while some node has not timed out yet | When the marks expire, the instance returns to the preferred node and repeats the whole round |
| A timeout that doubles per node, and none during `Migrate` or while commits advance | Chosen. A `Setup` of 15 s finishes on the third attempt, with two nodes left |

A node that has given up is the last choice for 3 minutes, times 4 for each repetition. With the backoff of 1 s that follows an error, the preferred
node would have taken the instance back at once, and hung again. A blocked writer gets 30 s, since a transaction that takes 15 s worked before.

## Broken links

| Option | Result |
|---|---|
| Any frame from another service is contact (b70e4a4) | Blind to a fault in the sending direction, and to a fault towards one caller of several. A link that broke 15 times moved its instance 30 times |
| Callers report it | They notice after 15 s, and those of an earlier release never report |
| Probe every link on each tick | 500 round trips a second with 100 links. Not built |
| Probe one link per tick, and ask the other nodes about a silent peer | Chosen. With few links, the instance has moved within 2 s. With 50 or more, a single broken one takes up to 10 s. The 15 faults cause at most 6 moves |

A broken link is a penalty in the order of the placed nodes, and not a refusal to run. With a refusal, three nodes that each miss another
caller would all refuse. Three things look like a broken link, and are excluded by reasoning and by `TestOutageOfCallerMovesNothing`:

- An overloaded peer stops reading a link. It sends a greeting every 200 ms meanwhile, and the probe is repeated on a connection without calls.
- A peer that restarts answers one node before another. A node does not vouch for a peer that it has failed to reach within 15 s.
- This node is paused. All durations count its own ticks.

One run of `overload-replicated`, with 103 nodes at twice its stated capacity, reported no broken link and transferred no leadership.

## Leaders that disagree

Seeds 21 and 26 of `operator` at 7df93b0 reached term 380 within 2 s, because two leaders with different placements each preferred the other. I had
expected the stored record to end that, but a change of the record also takes time to spread. A replica that regains its leadership soon after a
voluntary transfer now keeps it for 4 s, 16 s and then a minute.

## Kills from outside

Three kills within 2 s confined idle instances, one on each node, and each node then refused all other instances. A takeover now confines only an
instance with a function to run, and a node refuses others only while a follower can take them. An instance under load can still be confined
by such kills. When its node was then killed and stayed down, it waited for a minute. The other replicas now wait only if the machine has evidence against
a single function. Rapid takeovers alone still freeze the group's members, which is what keeps a real culprit from a fourth node.
