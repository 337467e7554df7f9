# One dial per node

## Problem

In `failover-saturated`, a node without connections to the 100 callers takes over two instances. A log of every dial showed that it accepted 298 TLS connections.
A direct stream has its own dial. A search for the instance then dials the same node again, and a redirect closes the first link while its handshake continues.

## What I tried

83af520 lets a direct stream, the other streams and the searches share one dial, which also outlasts a redirect. Each figure has seeds 1 to 3, with both variants running at once.

| | Separate dials | One dial |
|---|---|---|
| Connections between the callers and the three nodes, of which 600 are necessary; 12 saturated cores | 607; 774; 918 | 614; 604; 602 |
| `failover_max_seconds` in those runs | 15; 22; 33 | 31; 18; 19 |
| `failover_max_seconds` on 16 otherwise idle cores each | 32; 38; 57 | 38; 46; 60 |

## Decision

Removed. It saves the surplus handshakes, but the failover was slower in all three quiet pairs. So my guess that those handshakes cause the delay was wrong, and the cause is still unknown.
A shared dial also makes a new stream wait for one that a partition has stalled. Next I would record a timeline of the new leader's writer during the slowest failover.
