# The first fleets with replicas

**Question.** Does `fleet` hold its rate and its guarantees with three copies, and where does the time go? Each row is one run on 100 virtual machines.

| Hosts | Commit | Calls/s | p50, p99 | CPU, syncs per call | Moves | Outcome |
|---|---|---|---|---|---|---|
| Two cores | 183cf2b | 33,498 | 172 ms, 606 ms | 2,617 µs, 1.55 | 96 | 0 violations, 0 unfinished |
| Two cores | 7b9c12b | 33,503 | 90 ms, 299 ms | 2,632 µs, 1.68 | 116 | 0 violations, 0 unfinished |
| One core | 7b9c12b | 24,849 | 2.4 s, 298 s | 1,758 µs, 0.33 | 849 | 44 instances without a runner, 1,264,577 unfinished |
| One core | 0577cc6 | 30,906 | 1.1 s, 199 s | 1,532 µs, 0.38 | 69 | 5 instances without a runner, 348,466 unfinished |

- The first run probably sent every entry to both followers at once, because of a bug. The second ran on other hosts and has other changes too, so the
  halved latency is not that fix's alone.
- The first guess was that the batch delay caused the latency. On one host of the second run, a commit took 7 to 14 ms and a log sync about 3 ms, so three
  commits and the waits for the previous ones explain most of it. An instance has one commit in flight.
- On one core, the logs had 629 leaders that stepped down because no majority responded, and 1,606 changes of membership. The followers were only slow. Each
  replacement cost a snapshot, which made them slower. The timeouts now grow with a node's queueing delay, which cut the moves to 69. It could not be
  reproduced on one machine with 36 nodes on one core.
- The remaining five instances are not explained. The checker counts their confirmed calls as lost, since no node reports their rows. The hosts were released
  without a look at the replicas, which was a mistake: the next run should keep the databases of instances that have no runner.

`fleet-10x` was not run. Its half rate on one-core hosts has the load per core of the two-core rows, but only after the one-core failure is understood is it
worth ten times the machines.
