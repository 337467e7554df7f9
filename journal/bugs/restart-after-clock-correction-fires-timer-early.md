# A restart after a corrected clock fires a timer early

- **Found by:** a model tester.
- **Symptom:** The clock of a single copy was an hour behind during one commit. The process was killed 15 s after the correction, and a timer of 30 minutes fired at its restart.
- **Cause:** The offset of the deadline clock was saved only with another commit, so an idle instance kept the offset of the wrong clock.
- **Fix:** A change of the offset by over 1 s forces a commit. For 10 minutes after a step, an idle instance reads its wall clock every second. Preferring the earlier offset at a
  restart was rejected: after a step that was itself the correction, downtime would no longer count.
- **Test:** `TestTimerIsKeptThroughRestartAfterClockCorrection`, and `testdata/bugs/calls/restart-after-clock-correction-fires-timer-early`.
- **Cost:** One commit per step. A correction that the process does not live to notice still looks like downtime.
