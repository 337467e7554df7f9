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

## Not done

- **Sending only the changed entries of the record.** The bytes of a first start would stop growing. But a node counts a peer's record as merged before it creates a group, so a
  lost full record would need its own acknowledgement. A first start happens once.
- **Neighbors only, in a service with an instance count.** Its nodes keep two connections to each other node, and each tick visits them all. Formation, readiness and `Submit`
  read the reports of all nodes, so that is a redesign. At 150 nodes it costs under 1% of a core.
