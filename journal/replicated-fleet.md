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

## The collapse after broken-link detection

`fleet` without faults, cut to a ramp of 30 s and 70 s at the full rate, on the same 100 one-core hosts. Each row is one run. The hosts were busy from the first second in all of them.

| Build | Calls/s | `all_p50_ms`, `all_p99_ms` | CPU, packets per call | Moves | Unfinished, of 2.6 to 2.8 million | `instances_stopped` |
|---|---|---|---|---|---|---|
| b70e4a4 | 27,447 | 2.8 s, 98 s | 2,098 µs | 42 | 252,344 | |
| fe3061e | 8,525 | 58 s, 108 s | 4,626 µs, 51 | 281 | 1,600,224 | 154 |
| e445473 without `checkLinks` | 25,118 | 4.5 s, 102 s | 1,973 µs, 13.2 | 0 | 435,637 | 0 |
| 7d66faa and c96eabe: bounded probes, searches and greetings | 31,287 | 1.0 s, 74 s | 1,822 µs, 9.9 | 177 | 27,508 | 1 |
| + 76d7c05: batched reports | 33,445 | 0.59 s, 29 s | 1,716 µs, 8.5 | 30 | 0 | 0 |
| + 92b23bf, with the processes launched 19 s after the load's start | 29,818 | 3.6 s, 96 s | 1,722 µs, 8.7 | 33 | 203,710 | 0 |

The last three builds also counted a sample of their sends. No row had a violation or a lost commit.

- Packets are the cost on these hosts, and the control traffic grew with the overload. The probes were the main cause (idle-nodes.md).
- Without them, a profile of one host had 150 samples of sends. A third were searches for instances whose dials were only slow, and their answers. A sixth were the greetings that each paused link sent
  five times a second, and a sixth were reports. Searches, retries of dials and greetings now slow down with `timeoutFactor`, and all paused links share 20 greetings a second.
- While the nodes started, reports were then 570 of a host's 1,270 frames a second. A congested node now sends changes with its next repetition. Repetitions are still about 220 of 1,140.
- My guess that the formation survey had opened the many connections was wrong: only services with an instance count make one.
- A node whose load had drained blamed its link to an overloaded peer after 800 ms, while a congested node with a limit of 40 s reported that peer as reached. 92b23bf applies the reporter's limit.
  **It has no measured gain**: its run started late, and had 95 such warnings against 96. The full run had 363, with faults, and two-core hosts without faults had 50.
- `instances_stopped` also counts an instance that runs too slowly to answer a sample. Of the 154, 83 had never left their node. The one of the full run at 8c3196c made 180 commits in six minutes,
  against 1,260 to 2,615 for the other nodes of its host. Commits took only 32 s of that time. I did not find out where its writer spent the rest.
- A first run with real power losses was void. It was launched after `--start-at`, and the testbed then never initializes a service with `dns`.

On two-core hosts with faults, b0ef0d7 had a p99 of 868 ms, 945 moves and a slowest failover of 17.1 s, where 7b9c12b had 299 ms, 116 and 11.2 s on other hosts. Nodes handed their instances
over 565 times for a broken link, so I suspect those moves, but did not test it. A congested node also repeats its searches less often now, which may lengthen a failover.

## Power losses and destroyed hosts, in total

**Power loss.** Six one-core hosts at `8c3196c` ran `lost-hosts` for 130 s, with every call watched and without its kills. One host lost power three times, and all six at once four times,
while the logs used `O_DIRECT` and asynchronous I/O. None of 77,549 calls was lost, unfinished or in doubt, and no operator was needed.

**Destroyed hosts.** `fleet` at `90bbc68` lost five of 100 two-core hosts at once, which held no two copies of one instance, and none of 10,553,112 calls. On nine one-core hosts at `486900a`, seven were destroyed and replaced with empty disks, one at a time, and all nine lost power at once
twice. None of 337,166 calls was lost, unfinished or in doubt, and no operator was needed.
