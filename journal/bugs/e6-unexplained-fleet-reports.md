# Three reports of earlier runs remain unexplained (open)

- **Found by:** `fleet` ([five instances without a runner](../replicated-fleet.md)), `fleet-10x --seed 4111` ([a G2 report](../pending-work-and-host-digests.md)) and `backlog` ([a stall of 12.5 s](../flow-control.md)).
  Their files no longer exist.

## Instances without a runner, and G2

The four runs of `saturated-fleet.yaml` are in [the journal of E5](e5-first-claim-waits-for-sibling.md). One failed to start. The other three compared both sides of 1.1 million calls on one host, and had no
violation, stopped instance or lost commit. Both earlier reports came from runs that were stopped with over 200,000 calls open. The checker of that time then had to report G2, and counted the commits of an instance
without a runner as lost without reading its replicas. That accounts for the reports, but does not prove that nothing was lost.

## The stall

At fd70a884 on four cores, with the databases on tmpfs. No run had a violation, a lost commit or an unfinished call.

| Run | Slowest restart, s | `sender_progress_seconds` | Drain, s | p99, s |
|---|---|---|---|---|
| `backlog --seed 1` | 11.4 | 28.0 | 62.8 | 1.2 of fresh calls |
| `backlog --seed 2` | 6.7 | 23.4 | 68.6 | 0.6 of fresh calls |
| `restart-behind-backlog.yaml --replicas 1` | 0.1 | | | 3.3 of all calls, for an outage of 3 s |

With 118 replicated nodes on four cores, the progress time exceeds 12.5 s in both runs. That is a slow drain, not a pause: the second run finished 2,471 calls a second 10 s after the outage.
I did not trace the last sender. The original was one outlier among runs of 2 s, so these runs do not explain it. The p99 of 22 s did not recur.

No expected-failure test can exist for these reports, since no known history produces them. Nothing was changed in the library.
