# A failover between saturated nodes exceeds 2 s (fixed)

- **Found by:** `testbed run failover-saturated --seed 1217`, with 31 s. cefc37c made it an assumption of G11. It is a known issue again.
- **Test:** `testdata/bugs/replication/saturated-failover-exceeds-2s`, in the simulator: 100 callers, cores 40 times slower, and a call that took 2.7 s after the kill. It now takes 1.8 s.
- **Fixed by:** reconnect credit, standby links and announcements ([takeovers](../takeovers.md)). The rest of this file describes the earlier code.

## Runs

Both are that command at fd70a884 on three cores, with the databases on tmpfs. Neither had a violation, a lost commit or an unfinished call.

| Run | `failover_max_seconds` |
|---|---|
| With `--cpu-profile` | 22.5 |
| With a temporary patch that logs each node's CPU time and handshakes every second, and each call's times | 15.7 |

## Timeline

From the second run, in seconds. A node's quota is 100 ms of CPU time a second.

| | `tracking-3`, the slowest | `tracking-2` | `tracking-1` |
|---|---|---|---|
| The oldest waiting call commits | 68.5 | 47.4 | 23.3 |
| Kill | 75 | 50 | 25 |
| The new leader has opened the database | 75.7 | 50.4 | 25.9 |
| First result at a caller | 77.9 | 52.6 | 28.5 |
| Inbound handshakes, and their end | 101, by 79 | 201, by 58 | None |
| Every caller has had a result | 81.6 | 57.5 | 30.5 |
| Calls that waited at the takeover, and the end of the last | 1,262, at 84.2 | 728, at 61.5 | 1,167, at 38.6 |
| The node's CPU ms in each full second until then | 78 to 112 | 68 to 106 | 99 to 109 |

So the 15.7 s are 6.5 s in which a call was queued **before** the kill, 0.7 s for the election, 2.2 s until the first result, and 6.3 s of queue.
The report includes the first part because it attributes the takeover to `slow_cpu`, which begins at 0 s.

## Cause

The new leader uses about its whole quota throughout, so it waits for no timeout. At most three handshakes of a takeover failed, and the run resent 0.006 messages per call, so there is no livelock.
The node runs two instances on a quota that one had filled. Two things are not necessary work in the best order:

- New calls overtake queued ones. `tracking-1` finished about 5,000 calls before the last of its 1,167. That is the [fresh lane](../flow-control.md), which keeps a backlog from starving new calls, and it delayed calls before the kill too.
- One node accepted two connections per caller. I did not trace why. The slowest failover had one per caller.

No fix was attempted then. The takeover without any handshake also needed 3.5 s for its first result, so only cheaper work can reach 2 s on a tenth of a core.
