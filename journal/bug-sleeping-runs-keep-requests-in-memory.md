# Sleeping runs keep their requests in memory (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A node's memory grows with the requests of its sleeping runs. It matters when thousands of runs with large requests use `Run.Sleep`.
  Pass a reference instead of a large payload.
- **Cause:** Sleeping attempts are limited in number (4,096), not in bytes.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/sleeping-runs-keep-requests-in-memory`, which is expected to fail.
