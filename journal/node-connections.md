# Connections between nodes

## Problem

Replication needs connections that calls cannot delay, and an instance that moves must be reachable at another node. A node has one
listener, and a peer of `79e4adc` has to keep working. That peer closes a connection on any frame that it cannot decode, and its
greeting has no room for a version.

## Options

| Option | Result |
|---|---|
| A second port for replication | Rejected without building: unchanged programs have one address in their directory, and firewalls know only that |
| ALPN | Not built. It does not exist with `Insecure` or in the simulator, which would have left the negotiation untested |
| One connection per pair of instances, with a name in the handshake | Not built. A node with 8 instances and 600 peers needs 4,800 handshakes, and each failover 600 more. handshake-overload.md shows what bursts of them cost |
| Streams in one connection, negotiated by a frame that old peers ignore | Chosen |

A frame that has a header and no message is valid in wire version 2 and does nothing. Channel tags are odd or zero, so an even first
byte marks the multiplexer's frames. The first stream has no prefix and needs no answer, so a dial never waits to learn the peer's
version, and two nodes from `Open` exchange the same bytes as before. `TestDirectStreamAddsNoFrameForOldPeer` counts them.

## What failed

- Once a search for a leader had opened a multiplexed link between two nodes from `Open`, their calls used it too. Seed 92 of `faults` then
  reported a result that the callee had never sent, because the observer below the multiplexer did not see it. Two such nodes now
  always use the direct stream, which also keeps message faults working for them.
- A dial for replication waited 10 s for an old peer's greeting, so an upgraded node sat out the whole election timeout: it was down
  for 1.3 s instead of 0.15 s. Such a dial now fails after one retry interval, and leaves the link open for a peer that is only slow.

## Ordering leaders

The first plan was to refuse a stream from a lower term, with the incarnation as the first key. That duplicates the handshake. A deposed
leader that reaches a peer is shown its successor's epoch, tries to commit a fence, fails because it no longer leads, and stops. A refusal
would only have kept it running longer, and would have blocked a group whose terms restart after a forced continuation. So terms order
only the table of locations, and an entry loses its term once its node fails to answer.
