# A cancelled timer in doubt could still fire

- **Found by:** a model tester, by reading.
- **Symptom:** After a recovery, `Timer.Cancel` returned true for a timer in doubt, and `resolve --state done` then ran its `OnFire`.
- **Cause:** A cancel ends no call in doubt, and the resolution did not look at it.
- **Fix:** That resolution is refused without `--force`.
- **Test:** `TestCancelledTimerInDoubtIsNotResolvedAsDone`.
