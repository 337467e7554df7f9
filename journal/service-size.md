# What grows with the size of a service

## Problem

The largest service of `fleet` has 60 nodes, and that of `fleet-10x` 300. Whatever one node does for each node of its service is quadratic for the service.

I first started 300 processes on one machine. That measured its disk and its run queue, and the service did not form within a minute. `BenchmarkServiceSize`
runs the same nodes in the simulator instead, on one core, where frames and bytes are exact. Its times include the simulator and its checks, and exclude TLS and wake-ups.

## Measurements

One run each, per node, on a busy machine. Each phase lasts 10 s, and the first also includes the formation.

| Service | Connections | Start: frames, kB, ms | Idle: frames, kB, ms | Crash of another node: frames, kB, ms |
|---|---|---|---|---|
| 60 listed nodes | 73 | 2,660; 1,398; 126 | 209; 12; 15 | 256; 33; 25 |
| 300 listed nodes | 76 | 3,217; 5,412; 445 | 200; 11; 36 | 164; 15; 44 |
| 60 nodes with an instance count | 134 | 3,754; 1,633; 170 | 195; 11; 22 | 275; 38; 39 |
| 150 such nodes | 308 | 8,141; 6,719; 627 | 195; 11; 79 | 237; 32; 128 |

Frames do not grow once a service has formed. The connections of listed nodes do not either, since those talk only to their neighbors in the placement.

## Changes

They leave the trace hash of `operator` unchanged, and were measured together: a start took 151 ms per node before and 126 after with 60 listed nodes, and
812 and 627 with 150 counted ones. The idle time did not change beyond the noise.

- While any node was down, each pass of the reconciler set the placement of every instance of the service. Only a leader reads those fields, so only held instances get them now.
- A merge sorted both records, and encoded the result even if nothing had changed. It now searches and compares, and the encoding also serves as the frame.
- A record that equals the node's own is not decoded.
- Each frame searched the list of connections.

## A first start of hundreds of nodes

`perf` over whole starts on five cores, one run each. The changes were measured together.

| Start | Until the load | CPU time | That of the busiest node |
|---|---|---|---|
| 150 listed nodes with replicas | 23 s, then 19 s | 122 s, then 93 s | 1.9 s, then 1.5 s |
| 300 single copies | 24 s, then 18 s | 104 s, then 76 s | 4.6 s, then 2.5 s |

- A node sends only the entries that its peer has not been seen to have. The difference is taken from what the peer has sent or reported, never from what was sent to it, so it needs no acknowledgement.
- The records of one pass are merged with each other first, so the result is encoded once.
- A changed report waits while the previous one, times the connections, exceeds 4 MiB/s. That of the node that runs `init` lists every instance, and changed with each merge.
- A single copy computes only its own order. The placement of all took 110 ms for 300 nodes on one host, because no candidate ever had a penalty of 0.
- A pass of the reconciler visits the instances that the node holds, and no longer all of its service.
- The timeout of a link's greeting grows with the node's congestion.

300 nodes with replicas still do not start within 70 s on five cores: each gets 1.6% of a core, which its heartbeats and the testbed's polling nearly use up. In the simulator that start costs 0.28 s a node.

## Not done

- **Neighbors only, in a service with an instance count.** Its nodes keep two connections to each other node, and each tick visits them all. Formation, readiness and `Submit`
  read the reports of all nodes, so that is a redesign. At 150 nodes it costs under 1% of a core.
