# Reports without repetitions

## The problem

Each node repeated its report every second on two connections to every node that it knew: 30 frames a second in a service of 16, and 318 in a
service of 160. Each frame woke its receiver and drew a bare TCP ack. An idle node in `sparse` used 0.58% of a core, against 0.16% in a service of three.
About 30 decisions in package `node` read the time of a member's latest report, so the repetitions could not simply be dropped.

## Options

- **Repeat only between nodes that share a group.** Readiness, shutdown and the declaration of deaths also ask about the other nodes. Not built.
- **A ring of monitors.** A node behind a partition learns of the other side one successor at a time. Not built.
- **One alert for the whole service,** after which all nodes repeat again. A large service always has some fault, and would never leave that mode. Not built.
- **Presume, and probe on doubt.** Chosen (`internal/node/liveness.go`). The time of the latest report keeps its meaning, so no reader changed. A crash closes the
  connection, and needs no probe. Replication's heartbeats already cover the nodes that matter most, and a rotation covers the rest, as in SWIM.

A node that finds a peer silent probes all others once, and lists the silent ones in its report. Those that read the list probe only the listed nodes, and list
nothing themselves, so a fault changes a few reports and not all.

## Measurements

`bench sparse --rate-factor 0.00001`, 60 nodes, the threads' run time over 6 s. One run each on a busy machine, where warm caches lower both shares.

| Variant | Share of a core | Context switches a second |
|---|---|---|
| Before | 0.40% | 38 |
| One turn a second | 0.24% | 22 |

## The cost

A node that shares no group with a silent one counts it as responding for about 5 s instead of 3. If none of the silent node's group peers can tell it, that lasts until
the connection's turn. Failovers do not depend on reports.

For a node without replicas, that took up to 19 s in a service of 16, and the 9 s of `TestEachSideOfUnresponsivePartitionCountsOnlyItsOwnNodesAsResponding` held
in only 25 of 32 seeds. Its predecessor in the order of names now probes such a node every second.

A changed report still goes to every node, three times. A change of the record changes every report, so its cost is quadratic in the size of the service.
