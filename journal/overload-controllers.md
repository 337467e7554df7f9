# Goodput under overload, and what each controller gains

## Problem

With `capacity_per_second` measured beforehand, an overloaded callee missed a goodput of 0.9, and 0.8 in its worst 5 s. A temporary patch logged the callee's messages,
commits and windows each second. `overload` needs more than ten cores, so I used a third of it: 300 senders, a twelfth of a core, and the timeouts of 900 instances.

A call cost the callee about 190 µs in the fresh lane, and 55 to 90 µs in a large turn. An overload should therefore exceed the capacity. It reached 0.69, for these reasons:

- **The congestion window stayed at 64 calls.** It shrinks with the writer's queue, which consisted of fresh calls, demands, acks and handshakes. With a turnaround of 1 to 2 s,
  the cheapest calls got 60 starts a second. The window now has a floor of 8 calls per frame of the latest batch.
- **A first turn had one to three calls,** which cost more than fresh ones. It now has up to 32 while batches have many frames.
- **A replicated callee under a CPU quota hardly throttled.** Its commits took 100 to 300 ms, so its batches grew to 1 s and left no queue to measure.
  A long batch with many fresh frames now counts as congestion.

## Each controller alone

`sim --scenario overload`, seeds 0, 1 and 5, with one controller switched off. The mean goodput covers the whole overload with its restart, in percent of the nominal capacity.

| Switched off | Mean goodput | Fresh p99 in the drain, ms | Retries per 1,000 calls | Decision |
|---|---|---|---|---|
| Nothing | 97, 91, 95 | 82, 78, 81 | 71, 105, 71 | |
| Longer batches behind a queue (`engine`) | 78, 76, 78 | 529, 482, 196 | 74, 104, 74 | Kept |
| The window's floor (`flowcontrol`) | 83, 81, 84 | 76, 68, 74 | 74, 101, 75 | Kept |
| The throttle (`flowcontrol`) | 88, 85, 90 | 85,801; 19,236; 84,475 | 127, 204, 135 | Kept |
| The writer's queue as the window's signal | 99, 95, 101 | 78; 15,310; 79,550 | 72, 153, 81 | Kept |
| The small window of a new connection | 100, 93, 99 | 80,803; 269; 81,959 | 80, 112, 79 | Kept |
| Pausing connections after 250 ms of queue (`engine`) | 95, 87, 91 | 85, 70, 82 | 70, 100, 72 | Kept |
| Long batches as congestion | 92, 90, 93 | 81, 69, 75 | 74, 111, 70 | Kept |
| Larger first turns | 95, 90, 95 | 79, 63, 73 | 70, 114, 69 | Kept, for a small gain |
| Sending nothing to a callee that is behind (`protocol`) | 97, 92, 94 | 82, 69, 79 | 77, 119, 73 | Kept, for a small gain |
| Throttling until the first lift | 95, 93, 96 | 78, 217, 88 | 71, 104, 70 | Kept, though only one p99 shows a gain |
| Frames per batch as the window's signal | 97, 91, 94 | 82, 90, 80 | 71, 107, 71 | Kept, see below |
| Not answering a repetition that crossed its answer (`protocol`) | 95, 92, 95 | 72, 148, 78 | 69, 104, 69 | **Removed** |

With 3,000 senders and seed 1, the mean was 79 to 81 with or without any of the last four. Without the delay of the first probe (`session`), it was 73, the worst 5 s before the
kill or after the handshakes fell from 98 to 57, and retries rose from 83 to 187.

The frames per batch are meant for a CPU quota, which the simulator lacks. One simultaneous pair of real runs had a goodput of 1.29 with that signal and 1.20 without, within
their noise. The three full runs that lacked it were worse too, but had another change. It is the next candidate for removal.

I did not measure leases, the cancel window, turn expiry, the scheduler's shares or the smaller binding budget of a busy caller, since this scenario does not reach their limits.
[Flow control](flow-control.md) and [overload](overload.md) have the figures with which most of them were added.

## What failed

Real runs of one build varied from 1.1 to 1.7 on a shared machine, so the simulator decided close cases.

- **Extrapolating the fresh rate of the first lifted callers,** to lift no more while the overload lasts (8fd90cf). It gained 2 to 3 points in the simulator, but a noisy sample kept
  callers throttled through a drain, with a p99 of 19 s. With a safer threshold it gained nothing.
- **A floor that raises the window for good, or applies behind any queue.** The turns' own frames sustain it, and the writer's queue reached 5 s. Beyond 500 ms only fresh frames count.
- **Batches of up to 250 ms behind a queue** instead of 50: 95 and 91 against 94 and 89, and no gain in real runs.
- **A cap of 10 or 40 ms on the commit duration that scales a batch,** to shorten the latency at the onset: 1.16 and 1.10, against 1.03 and 1.28 without.
- **No yield between handshakes on two or more processors.** Saturated failovers still took 18 to 27 s. `overload`, which then also lacked the frames' signal and shared its machine with
  `overload-replicated`, had a goodput of 0.78, 0.94 and 0.77, and 0.04 to 0.12 in its worst 5 s. Those three runs of `overload-replicated` are the published ones.

## What remains

**The worst 5 s of `overload` are those after the restart.** The first result comes 2 to 3 s after the launch: the process starts, `Open` verifies for 1 s, and handshakes
precede calls. A sender then costs about 3 ms to reconnect, and brings about 25 calls. A quarter of a core has 1,250 ms in that window. 0.8 of the capacity needs 6,100 calls,
so 245 senders for 730 ms, and 400 ms for the calls, beside the start. That is the whole budget without any waste, so it needs cheaper handshakes, such as resumed TLS sessions.

**`failover-saturated` takes 18 to 27 s.** The new leader is elected within about 1 s, and sends its first result 2 to 4 s after the kill. In the slow cases, a node without connections to the callers
takes over two instances. It then accepted about 300 TLS connections from 100 callers, at 15 a second, and the last had queued for 18 s. Other takeovers took 4 to 10 s, including up to 4 s that a call had waited before the kill.
[Sharing one dial](shared-dials.md) removed the surplus connections, but not the delay. On a machine with a disk, these failovers took 32 to 57 s.

**`overload-3000` could fail its own check.** With seed 1, the drain now ends less than 8 s after the last handshake, so no window of 5 s lies between them. It now [repeats the overload](flaky-tests.md).

**The single run of `overload` with a goodput of 1.04 did not repeat.** On 32 idle cores, 29d4966 had 0.55. I suspected the removal of the last controller in the table (8044527), which only the simulator had judged.
Three alternating pairs, with the capacity fixed at the measured 1,524 calls a second and with 83af520, had 0.81, 0.72 and 0.73 without that controller, and 0.77, 0.79 and 0.65 with it. So it stays removed.
The callee exceeds its capacity until the kill, and then stays below it for the remaining 15 s, while the senders reconnect. I did not test f1309cd alone.
