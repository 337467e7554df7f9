# A recovery on a slow clock fires the lost ticks again

- **Found by:** a model tester.
- **Symptom:** After a recovery on nodes whose clocks were 20 s behind, each tick of the lost 20 s fired again under a new call id.
- **Cause:** `skipLostTicks` took the end of the lost period from the wall clock of the recovering node alone.
- **Fix:** The recovery reads the wall clock of each peer that it scans, and skips the ticks that are due by their median (`protocol/lost_ticks.go`). The maximum was rejected: one
  wrong clock among hundreds of peers would stop all schedules. Peers do not store the time of a tick, so the lost calls cannot give the exact bound.
- **Test:** `TestRecoveryWithSlowClockRepeatsNoTickOfLostCommits`, and `testdata/bugs/recovery/slow-clock-repeats-lost-ticks`.
- **Cost:** One small message per peer. If most peers are ahead, schedules pause for that difference.
