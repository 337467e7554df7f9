# Readiness

## Problem

At b70e4a4, `/readyz` was 200 for a node that ran nothing. An orchestrator that replaced nodes as soon as the last was ready lost 5 of 6 databases,
and a rolled-back canary left 2 of 6 instances down with every probe green. The same probe also decides which pods a Kubernetes Service uses.

## Options

They were compared by reasoning, and the chosen one runs under the scenario `operator`.

| Option | Fault |
|---|---|
| Every node is unready while any instance is down | One fenced instance takes the whole service out of the load balancer. So does the replacement of a dead node, which places a new replica on every other |
| The same, with a second probe for load balancers | A Kubernetes Service cannot use a second probe |
| Only a node that has never been ready reports an outage | An outage without a restart is green everywhere, and after a start of all nodes none is ready |
| The most recently started node reports it | That needs comparable clocks |
| One node reports it: one that has never been ready if there is any, and then the first by name | Chosen. A rollout waits on exactly that node, a disruption budget counts it, and the others stay in the load balancer |

The promise is therefore about all nodes together: the next one may stop when all are ready. `/servez` keeps the earlier meaning.

## Details that came from failures

- A node's own replicas are not enough. A pod with a new name votes in its groups, while other groups still count the dead pod. A node that has
  just started therefore also waits until no leader lacks a copy.
- The first tick came before the first placement, so a node with nothing placed on it yet counted as having been ready (seed 160 of `operator` at 7df93b0).
- A dead node that is no longer listed has no probe that could fail. On real processes, all three remaining nodes of four were ready while three of four
  instances had two copies, and the next stop took their majority. One node now reports that. With the 3 s of grace and the 3 s of silence of the
  reports, the gap was still 6 s, so it uses the leader's view and no grace.
- A node that has once been ready ignores a missing copy, so one wrong moment is enough. There were two. A new leader reported its instance as running up to
  200 ms before it reported the missing copy. And a silent leader's report stopped counting after 3 s, while its instance counted as running for 10 s. Both facts now come from one report.
- The first upgraded node of a service of two never became ready, because b70e4a4 keeps single copies there. It no longer waits for its copies.
- Nodes that wait only for `init` are ready, since a deployment tool may wait for them before it runs that. A single empty node is not, because it
  cannot tell a new service from a DNS answer that hides the existing one.

In a rolling upgrade of five nodes from b70e4a4 on one host, each node was ready within 0.8 s, with `Open` and in the three forms of `OpenNode`.
