# A wait cycle through `WatchStatus` is not detected (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Two calls stay open without an error. It happens when a handler uses `WatchStatus` to wait for a call that is behind its own ordering
  key. Use `RunChild`, or `Method.Wait` with the handler's context.
- **Cause:** `WatchStatus` does not register the run's wait, even with the handler's context.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/polled-wait-cycle-hangs`, which is expected to fail.
