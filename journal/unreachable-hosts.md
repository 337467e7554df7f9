# A starved leader, or a lost host

## Problem

After a lost zone on 100 two-core hosts, the slowest instance opened after 4.8 s. Congestion extends the election timeout to as much as 5 s, because a starved leader is as silent as a lost one.
[A shorter timeout](takeovers.md#a-lost-zone) caused 41 elections under overload.

## Options

| Evidence that the leader is not just starved | |
|---|---|
| The other follower's frames arrive on time | It excludes only this node's congestion, and the leader's is as likely |
| Several nodes of one zone are silent | A node replicates with a few others only, and zones are optional |
| **TCP has retransmitted twice without an acknowledgement** | Kept. The host of a starved or paused process still acknowledges. A follower pings a silent leader anyway, so it costs one `getsockopt` per tick of that silence |

The follower then uses the timeout of an idle network: 1 s, or three round trips. Pre-votes still need a majority that agrees. Only Linux reports the count.
A hypervisor that stops a whole machine for over a second now causes a failover under congestion too. The testbed's own `partition` drops frames above TCP, so it keeps the long timeout.

## Result

Six hosts of one core, each a network namespace, run 72 nodes in three zones. Two are detached from their bridge for 10 s. Seconds after that, for 24 takeovers, two runs each:

| Load | | Opened: median; slowest | Slowest first result |
|---|---|---|---|
| 2,000 calls/s, syncs that have become 20 ms slower | Before | 2.9; 3.1 and 2.9; 3.2 | 4.4; 4.4 |
| | After | 1.3; 1.8 and 1.5; 1.8 | 2.7; 2.5 |
| 3,000 calls/s, those syncs, a busy loop on each core | Before | 2.1; 3.0 twice | 3.6; 4.1 |
| | After | 1.5; 1.9 and 1.6; 1.9 | 3.0; 3.1 |
| 4,000 or 5,500 calls/s, fast syncs, two busy loops; four runs | Before | 1.2 to 1.3; 1.4 to 1.9 | 3.1 to 3.8 |
| | After | 1.2 to 1.4; 1.5 to 1.7 | 3.2 to 4.3 |

My first model was the last one. Busy loops hardly lengthen the timeout, so it showed no gain. Its waiting calls were served after 4.5 to 6.1 s with either build: 24 takeovers at once on saturated cores take 3 s by themselves.
**So 3 s is still missed on saturated hosts,** and where the only other voter is starved.
