# With `FireAllMissed`, a clock that is ahead fires ticks early

- **Found by:** the model tester `replays`.
- **Symptom:** Ticks fire early. It happens with `FireAllMissed` while a clock is ahead.
- **Cause:** One machine cannot tell a wrong clock from downtime or suspension, after which `FireAllMissed` has to fire each tick.
- **Fix:** None is possible on one machine; this is an argument, not an attempt. A step to a wrong time, the correction of a clock that was behind,
  and the end of a suspension all advance the wall clock without the monotonic one. The last two must fire each tick. A delay after a step would only
  hide errors that are shorter than it. For the same reason, a schedule that first starts under a clock in the past fires every tick since.
- **Review:** The argument holds for one machine, which has no other clock. With replicas, a majority of the nodes' clocks could outvote one, which was
  not attempted. Timers would need it as much as ticks, and G6 leaves the time of both to the clock.
- **Default:** It is a limit. Ticks [ignore a forward step](../deadline-clock.md) until it has lasted 10 minutes, and the script asserts that.
- **Test:** `testdata/bugs/calls/wrong-clock-fires-all-ticks-early`.
