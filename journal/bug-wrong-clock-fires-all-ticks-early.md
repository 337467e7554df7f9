# With `FireAllMissed`, a clock that is ahead fires ticks early (open)

- **Found by:** the model tester `replays`.
- **Symptom:** Ticks fire early. It happens with `FireAllMissed` while a clock is ahead. Keep the clocks synchronized.
- **Cause:** One machine cannot tell a wrong clock from downtime or suspension, after which `FireAllMissed` has to fire each tick.
- **Fix:** Open. See [bug-b29-admitted-faults.md](bug-b29-admitted-faults.md).
- **Test:** `testdata/bugs/replays/wrong-clock-fires-all-ticks-early`, which is expected to fail.
