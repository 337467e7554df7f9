# The run on 1,000 hosts failed, and a first claim waits for every sibling (open)

- **Found by:** [`fleet-10x`](../fleet-10x.md): 237,523 unfinished calls, 24 instances that ran nowhere, a shard claim that never ended, and four G7 reports that were not attributed.
  That run has not been repeated.

## Runs

`testbed run scenarios/overload/saturated-fleet.yaml` at fd70a884 on three cores, with the databases on tmpfs. It has the mix and the kinds of fault of `fleet-10x`, and kills and pauses during the first claims.

| Nodes, flags | Committed calls | Failovers, moves | `failovers_missed` | Longest call, s | Result |
|---|---|---|---|---|---|
| 200, `--seed 4111` | | | | | **Failed:** 10 nodes and instances had not started within the testbed's 80 s |
| 110, `--seed 4111` | 224,595 | 37, 46 | 3 | 96 | Drained |
| 110, `--seed 4112` | 225,361 | 34, 35 | 3 | 81 | Drained |
| 110, `--seed 4113 --rate-factor 3` | 686,102 | 33, 40 | 7 | 256 | Drained |

Each run that drained ended without a violation, lost commit, unfinished call, pending hook, stopped instance or replica that was not current.
The last had about 70,000 open calls 30 s after the load, when the run on 1,000 hosts was stopped, and needed over 150 s to drain.
Unfinished calls at that time therefore do not show a permanent stall. These runs do not exclude one either: they have under 4% of the nodes, and far fewer peers per instance.

In the first run, handshakes were still incomplete, and `booking-42` and `tracking-56` did not run on their nodes in the last seconds. I did not trace them, so they may be instances that ran nowhere.
Some instances there logged that "0 peers () must still confirm" their new database, which is [fixed](warning-names-no-peer.md).

## The claim

Claims have since been [removed](../fixed-shards.md), which fixes this part. Before that:

All claims of the runs that drained ended. A claim does not end while one listed sibling stays silent, and the running instances then serve none of their shards.
`testdata/bugs/calls/first-claim-waits-for-sibling` shows that in the simulator. [No fix is possible](first-claim-waits-for-own-node.md): the claimant cannot tell a slow sibling from one that serves the same
shards behind a partition. Whether that blocked the claim on 1,000 hosts is unknown.

The instances that ran nowhere and the G7 reports have no test, since no known history produces them. Nothing was changed in the library.
