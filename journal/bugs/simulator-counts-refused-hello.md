# The simulator counted a Hello that no engine had received

- **Found by:** seed 67 of `lost-disks`. The fault was in the check.
- **Symptom:** "committed on an old database after a Hello".
- **Cause:** The Hello arrived before the replica led, so the multiplexer refused its stream, which equals a refused connection. The check observes messages below the multiplexer.
- **Fix:** A Hello does not count if its delivery causes that refusal.
- **Test:** With an engine that ignores a lost position once it has started, the changed check fails at seed 3. Without that mutation, 200 seeds pass.
