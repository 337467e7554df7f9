# A restart after a corrected clock fires a timer early

- **Found by:** a model tester.
- **Symptom:** The clock of a single copy was an hour behind during one commit. The process was killed 15 s after the correction, and a timer of 30 minutes fired at its restart.
- **Cause:** The offset of the deadline clock was saved only with another commit, so an idle instance kept the offset of the wrong clock.
- **Fix:** While the stored offset is that of an unsettled backward step of over a minute, an idle instance reads its wall clock every 10 s, and a correction forces a commit. A commit at every step
  exceeded the event limit of the simulator, whose clocks keep stepping (`faults`, seed 71), and so did a reading every second (seed 0). Without the lower bound of a minute,
  the mean of 100 seeds rose from 7,739 to 11,451 events. Preferring the earlier offset at a
  restart was rejected: after a step that was itself the correction, downtime would no longer count.
- **Test:** `TestTimerIsKeptThroughRestartAfterClockCorrection`, and `testdata/bugs/calls/restart-after-clock-correction-fires-timer-early`.
- **Cost:** One commit per correction. A correction still looks like downtime if the process ends before it notices, or before its next commit after a step that had settled
  or was at most a minute.
