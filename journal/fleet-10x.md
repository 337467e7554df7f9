# Three copies on 1,000 hosts

## The run

`fleet-10x --rate-factor 0.5` on 1,000 one-core hosts: 3,000 listed nodes, with 167,500 calls a second and the scenario's faults. The code was that of 15337ac.
The nodes started 26 s before the ramp. The network, a user-space tunnel on the same cores, reported two hosts with missing links.

**It failed.** 237,523 of 57.7 million calls were unfinished 30 s after the load, and their number was still falling. The rate held at 165,603 a second, with a p50 of 287 ms and a p99 of 47 s.

**The check is incomplete,** through my mistake: one host's files could not be fetched, and I had the hosts released in the same step. Each of the other 999 reported 0 violations.
A merge of those 999, with the test for missing hosts removed, reports 179 violations and 59,402 lost commits, as a missing summary must. All 171 of G2 name the missing host, and the one of G8 counts
three instances without a replica. The seven of G7 are epochs whose successor's database was not given. The logs attribute three of them to the three instances that had last been led on that host, and do not
name the other four. So the run shows no violation, and does not prove that there was none.

## Per node

| Median | `fleet`, 100 one-core hosts | `fleet-10x` |
|---|---|---|
| Calls a second | 56 | 56 |
| CPU per call | 1,302 µs | 2,293 µs |
| Packets per call | 5.3 | 10.1 |
| Handshakes between instances, per 1,000 calls | 23 | 77 |

The first three rows are not like for like, since `fleet` has six nodes on a saturated core, whose batches are larger. Before the load, a node of `fleet-10x` used 1.9% of a core, with the testbed's
sampling. Under load it used 10%, and its host was 87% busy, so the tunnel and the kernel took about two thirds. The hosts had about 900 TCP connections before the load, and 4,500 under it. Those include the tunnel's.

## Causes

**A move costs a handshake with every peer.** Keyed calls reach all instances of a service, so an instance has hundreds of peers. The run had 3,229 moves, 341 failovers and 4.5 million handshakes.
On a node that gets a tenth of a core, a takeover then lasts tens of seconds. The open calls rose from 110,000 to 430,000 after the outage of 75 instances.

Three things caused moves that were not needed:

1. **Balancing ignores that cost.** It changed a preferred leader 1,424 times, also during the drain. Its deciders are independent, so they choose the same idle node: `fuel-30` got two instances and its own within
   three seconds, and none of the three ran at the end, 40 s later. 24 instances ran on none of the 999 hosts at the end.
2. **Both ends of a broken link hand over.** 860 nodes gave up their instances because of a link. The six nodes of the two faulty hosts were among the eight that were named most. It would have been enough to move those.
3. **Slow peers were taken for broken links.** The other peers that were named most belong to the service that restarted after the outage.

**A listed, keyed service claims its shards from all of its instances** ([one owner per shard](shard-handoff.md)). That is 225 handshakes per instance of the largest, and one slow sibling delays all claims that it has not answered.
968 instances rejected calls at first, 238 in the second minute, and one for the whole run. A takeover starts an unfinished claim again, and the siblings stay in the channel table, so each later takeover dials them too.
A service with an instance count makes no claims.

## What I would try, in this order

None of it is built. The simulator's `BenchmarkServiceSize` would first need calls between large keyed services, and a CPU cost per handshake.

- A node accepts one voluntary takeover at a time, and reports no spare capacity until that has settled.
- The balancer's delay grows with the instance's peers.
- A node with a single broken link waits while the peer, which reports many, moves away.
- After a planned move, the new leader dials only peers with open calls. The others have seen their streams close.
- A claim keeps its answers across takeovers, and its peers get no channel.

For the next run: fetch the summaries alone and first, and keep the hosts until the merge has succeeded.
