# A budget for voluntary moves

## Problem

[The run on 1,000 hosts](fleet-10x.md) had 3,229 moves for 341 failovers. A takeover loads the successor and all peers of the instance, which then look busy or unreachable, and move too.
The [health score](health-score.md) adds a further cause of that kind.

## Options

There is no coordinator, and the nodes of a listed service know only their neighbors.

| Option | Result |
|---|---|
| A limit on the penalized nodes that a node hears | Not built. With a dozen neighbors it allows a twelfth of the service at once, and bounds no rate |
| A share of the rate for each node | Not built. Every node starts with one move, so a run of six minutes has no bound |
| Gossip of the bucket's level | Not built. Simultaneous moves merge into one, and a duration grows by the latency of each hop |
| **Each move floods a random id, and each node keeps its own bucket** | Kept. It counts simultaneous moves exactly, and costs one small frame per connection and move |

Waiting nodes would all see the refill at once. A random delay of up to 600 ms let two of three nodes spend the same move in about a third of the cases, so each node now has its own turn, derived from the id.

## What needs it

A departure for CPU, a slow link or interruptions needs one move, whatever the number of instances, and so does a broken link of a congested node. Balancing needs the full bucket, which replaces the acceptance by the
receiving node: the loads then show every earlier move. A slow disk and a broken link without congestion overdraw it, since no move causes them and a whole zone can have them.
Shutdowns, failures, scaling and returns are not counted, so a drain never waits. Each return follows a failover or a counted departure.

## The bound

Computed, not measured: the 40 services of `fleet-10x` have about 200 moves at once and regain 47 a minute, so its 6.5 minutes allow about 500 departures, against 1,424 for balance alone before.
With their returns and those after failovers, that can still exceed twice the failovers if every service stays saturated. In the simulator, five slow nodes of 30 caused three moves at once and one more after a minute.
