# Handshakes take the CPU of a saturated instance (open)

- **Found by:** `testbed run overload --seed 1213` ([controllers](../overload-controllers.md)), and 530 instances on one core ([handshakes](../handshake-overload.md)).
- **Test:** `testdata/bugs/calls/reconnects-lower-goodput`, in the simulator: about 76% of the capacity in the worst 5 s after the restart, against 80%. It was 36% before [paced accepts](../takeovers.md#a-restarted-single-copy), and for the runs below.

## Runs

All are at fd70a884, with the databases on tmpfs. All but the first and the fourth had a temporary patch that counts CPU time and handshakes.

| Run | Result |
|---|---|
| `overload --seed 1213`, five cores | **Failed:** 321 of 901 nodes had not started after 150 s |
| The same with `--capacity 1524`, one of the cores shared with the fourth run | **Failed:** 517 had not. The waiting senders filled the cores, and the callee that has to confirm their first start got under 4% of one |
| A third of it: 300 senders, a twelfth of a core, `--rate-factor 0.333 --capacity 508` | Goodput of 0.83, and 0.05 from 45 to 50 s. No violation or unfinished call |
| Two keyed services of 265 single copies, 500 calls a second for 30 s, started on one core | **Failed:** the load never began |
| The same, started on five cores and then restricted to one | **Failed:** no call had finished after 335 s, about 14,600 were open, and 77,610 handshake ends had timed out. I killed it before its check |

## The worst seconds of `overload`

From the third run. The callee's quota is 83 ms of CPU time a second. Its capacity is a third of an earlier measurement.

| Seconds | The callee | CPU ms per sample of about 1 s | Handshakes | Calls done per second |
|---|---|---|---|---|
| 40 to 45 | Is overloaded | 83 to 89 | 0 | 711 |
| 45 to 46 | Is down | | | 0 |
| 46 to 50 | Starts, and accepts connections | 84 to 124 | 80 | 0 |
| 50 to 58 | Serves beside the handshakes | 77 to 96 | 162 | 261 |
| 58 to 62 | Ends the handshakes | 79 to 88 | 67 | 683 |
| 62 to 70 | Drains | 77 to 94 | 0 | 672 |

It uses its whole quota, makes 309 handshakes for 300 senders, and none fails. So this is the CPU time that a start and one connection per sender need. It is left as it is.

The two failed starts of `overload` need no slower code as an explanation. An idle process of the testbed uses 2.7 ms of CPU time a second, at 0579392 and at a2f3810d, and 3.1 ms while it waits for
its confirmation. But 0579392 starts that scenario on five cores and a2f3810d does not, since a first start now waits for the callee, which gets one share in 901.

## Hundreds of instances on one core

The first shard claims of the two services need 70,000 connections. Idle processes alone need 1.4 cores at the rate above. One run each at a2f3810d, started on five cores and then restricted to one,
with 15,000 calls. I killed each before its check.

| Handshake timeout | Ran for | Ends of TCP connections, of 140,000 | Dials | Finished calls |
|---|---|---|---|---|
| 60 s, as released | 951 s | Between 76,000 and 87,000 from 190 s on | 510,000 | 4 |
| Doubled after each timeout at one address, up to 16 minutes | 934 s | At most 109,000 | 449,000 | 0 |
| None | 1,460 s | All, from 310 s on, except for dips to 127,000 | 260,000 | 173, and 1 after 949 s |

So the timeout does discard work, and with it the connections never became complete. But it is not what stops the calls: with every connection established, under one call a second finished.
The doubling was a real attempt, and was not kept, since it gained nothing and delays the dial after a silent proxy. No timeout at all would wait for such a proxy for ever.
What remains is the CPU time that the processes and their connections need.

It has no test in CI. The simulator's handshakes have no timeout. Real ones need a queue of over a minute, whose length depends on the machine.
