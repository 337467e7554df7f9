# Fresh calls after the restart of a whole service

## Problem

On 100 one-core hosts, 0.45% of all calls were fresh ones that took over 2 s in the 40 s after the outage of `customs` ([the runs](fleet-on-real-hosts.md)). I expected them to wait behind the backlog.
Most wait for the first result of their instance, and the restarted nodes spent their share of a core on requests that had no use.

## The model

One machine runs 225 replicated callers on five cores, and 12 nodes of `customs` on a sixth, at 1,100 calls a second with the mix of `fleet`. The outage lasts 30 s. A temporary patch pinned the processes,
gave flow control the limits of 600 instances, and counted each node's frames by kind. The figure is the number of later calls that took over 2 s, in seconds of the load. It varies by a factor of two between runs.

Until it had a leader, a restarted node:

- **Accepted two TLS connections from each caller,** 430 for 225. A dial to a listed instance had a link of its own, and a search for another instance dialed the same node during that handshake.
  The links of replication waited in the same queue, so no replica was confirmed before it had drained.
- **Exchanged about 8,000 control frames,** with the first cause already removed: 3,400 searches, 1,350 dials with their refusals, and the links' own handshakes and probes. Each refusal started a search that nobody could answer.

## Each change

Five runs at a time on a quiet machine of 32 cores.

| | Slow fresh calls, s of load | Median instance: opened; first result, s |
|---|---|---|
| Before | 11.2; 12.9; 17.8; 20.0 | 7.1 to 11.0; 9.3 to 14.5 |
| One link per node | 8.2; 15.5 | 5.9 to 7.4; 7.2 to 9.8 |
| Only less polling | 17.1 | 10.7; 12.8 |
| **Both** | **5.8; 8.7; 11.9; 13.3** | 5.1 to 7.3; 6.0 to 9.1 |
| Both, and short backlogs limited to the calls that start in 500 ms | 6.8; 13.0. Dropped | 4.6 to 6.8; 6.0 to 8.6 |
| That, and the long backoff also after refused connections | 7.9; 14.1. Dropped | 4.1 to 6.1; 6.0 to 8.7 |

The share of the second change is within the noise. It stays because a frame costs far more on the real hosts than here.

- **One link.** A node from `OpenNode` dials an instance that can move over the shared link. [An earlier attempt](shared-dials.md) at that was measured on a failover, where other costs hid it.
  My first version also applied to nodes from `Open`. `lost-machines` then reported a false G2 violation, since its fault layer sees and records only direct streams. Those nodes keep theirs.
- **Less polling.** Once the dials to an instance whose stream was lost have failed for 3 s, and no node has named a leader, a refusal by a running node is followed by 3 to 6 s without a dial.
  An unanswered dial searches every 2 s. The new leader dials or announces itself, which ends the wait.

With both changes applied to all nodes, `backlog` drained in 16.2 s against 17.9, at a fresh p99 of 33 ms against 32, in one pair.

## What remains

**The target is still missed.** The start of the process, one handshake and one exchange of Hellos per caller take about half a second of CPU time, which is 6 s at a twelfth of a core.

- Handshakes with the nodes of the own service could go first. That elects sooner, but leaves the sum of the work. The last row above had much of that effect, and gained nothing.
- A callee that throttles sends fresh calls behind their caller's backlog. The [known issue's test](../testdata/bugs/replication/restarted-service-delays-fresh-calls) is near its capacity, and they wait for 9 s there.
- The model has no neighbouring services on the saturated core, so it does not show what they gain.
- **It does not reproduce the slow calls after a partition.** A node that was cut off for 10 s lost its instance after 1.9 s and had it back 1.1 s after the end, in one run. It then got about 100 probes a second for over 10 s,
  as many as its calls. With 75 callers that ended after 4 s. I did not find why.
