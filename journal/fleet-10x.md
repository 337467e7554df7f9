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

## Changes

**None of them has run on 1,000 hosts.** The figures are from the simulator, each against the preceding commit, with one value per seed. They count moves and handshakes between instances.
A handshake costs no CPU there, so they do not show that the run would now pass.

### One end of a broken link moves

One instance on three nodes is called twice a second by each instance of a replicated service. Its node loses the links to some of those for 60 s. The counts include the 40 s after the repair.

| Callers, broken links | Moves before | Moves after | Handshakes before | Handshakes after | Slowest call after, s |
|---|---|---|---|---|---|
| 8, 1 | 4; 4; 4 | 4; 4; 4 | 24; 23; 25 | 24; 24; 26 | 1.1 |
| 8, 4 | 10; 11; 11 | 2; 2; 2 | 51; 53; 65 | 16; 17; 16 | 1.3 |
| 30, 2 | 6; 6; 6 | 2; 2; 2 | 108; 98; 97 | 60; 61; 60 | 1.3 to 1.9 |
| 30, 10 | 26; 25; 28 | 2; 2; 2 | 276; 243; 309 | 61; 60; 60 | 1.1 to 1.7 |
| 60, 2 (five seeds) | 6 | 2 | 147 to 155 | 120 to 121 | 1.9 to 2.5 |
| 60, 30 | 63; 60; 65 | 2; 2; 2 | 566; 520; 629 | 121; 120; 121 | 1.2 to 1.4 |

The slowest call took 1.1 s before, in every row. The cost is that the callee must notice the fault, which takes longer the fewer of its links are broken. If it cannot move, its callers do after 3.7 s.

| Option | Result |
|---|---|
| Only wait | Not built. The link is still broken afterwards, so both ends would move. The peer's greeting must also say that it runs no instance any more |
| Compare only the counts in the greetings | No gain: 10 moves before and after. A callee that receives nothing sends nothing, so its second broken link became known to the callers 1.2 s after they had moved |
| Also count the nodes of the own service that report the peer as silent | Chosen. That count precedes the end of the test, so a single broken link needs no delay |
| Ignore a link to any such peer without instances | A query from that node timed out. It now reports a blocked query, and links within a service, which carry forwarded requests, are never ignored |

### One balancing takeover at a time

Two saturated nodes run twelve instances, and the third has the capacity for two more. Each host's idle share follows its instances, for 5 minutes.

| | Moves | Handshakes | Most instances added to the idle node | Last move, s |
|---|---|---|---|---|
| Before | 10; 7; 4; 4; 6 | 74; 51; 28; 31; 37 | 6; 5; 4; 4; 5 | 55; 56; 23; 27; 47 |
| After | 2; 2; 2; 2; 2 | 11; 15; 13; 14; 15 | 2; 2; 2; 2; 2 | 52; 56; 56; 60; 44 |

A flag in the load alone would not do, since loads are up to 4 s old and the three instances reached `fuel-30` within 3 s. So the decider asks in its report, and the candidate accepts in its own.
My first version accepted one instance and never another: it decoded each load over the previous one, so an omitted flag stayed set.

The delay now grows by its own length for each 100 connected peers. That constant is a guess. Only a unit test covers it, and the instances above have too few peers to show a gain or a cost.

### No dial to an idle peer after a planned move

Balancing moves an instance with 120 peers once.

| Callers | Handshakes within 1 s, before | After | Within 60 s, after | Slowest call before, ms | After |
|---|---|---|---|---|---|
| 10 call twice a second, and 110 are idle | 120 | 32; 32; 32 | 32 | 6.6 | 6.2 |
| All call every 40 s | 120 | 64; 63; 64 | 120 | 5.7 | 11.1 |
| All call every 5 s | 120 | 120; 120; 120 | 120 | 8.1 | 8.5 |

**It saves nothing for a peer that keeps calling,** as most in `fleet-10x` do. It should save the siblings that only a claim has met.

- My first measurement, with 30 peers, showed no gain. Every start asks its 32 most recent peers for an objection. That check can fence a database, so it stays.
- With 60 peers and a latency of 30 ms with a tail of 200, none of 10 moves saved a handshake, because the congested predecessor delayed the report that it had closed its streams. It now sends that at once,
  and 6 of the 10 take 35 handshakes or fewer instead of 62. I have not traced the other four.
- "The others have seen their streams close" is wrong if a link breaks just before the move. The peer's next call was then not done after 10 s. So the dials are postponed, and follow
  if a node of the group shows a fault within 2 minutes. Such a call now waits until the fault is noticed. A move after a shutdown or because of a broken link dials all peers, as before.

### Upgrades

The new fields trail the greeting or are JSON, so earlier releases ignore them. The audit passed with `--upgrade-from b70e4a4`. It failed twice with ef0ba57. Its old program did not start, because `old_release.go` omits
`WithOptionalRoutingKey`. With that added, it reported one call with five attempts instead of four: a leader was paused during the second, which its successor repeated. The paused process wrote its record last,
and the check looks for a takeover only between the first and the last record.

## Not done

- **Claims.** Their peers still get a channel, and a takeover still repeats an unfinished claim. A `ShardReport` lists the instances that have a live channel, which is how a claim finds a holder that its directory
  omits. Dropping those channels needs another stored record of that.
- **Slow peers that are taken for broken links.** Their peers still move, unless the slow node itself reports more broken links and hands over.
- **The neighbors of a faulty node in its own service** still hand over.

For the next run: fetch the summaries alone and first, and keep the hosts until the merge has succeeded.

## The changes on 100 hosts

`fleet` on 100 one-core hosts at 690bdaa had 108 moves, 18 handshakes per 1,000 calls and no unfinished call. The earlier run had 137 and 23, but on other hosts and with five of them destroyed, so this shows no gain by itself.
