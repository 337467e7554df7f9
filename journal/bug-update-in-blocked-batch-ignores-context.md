# An `Update` in a blocked batch ignores its context (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An `Update` does not return when its context ends. It happens when a later transaction function of the same batch blocks. Never wait
  inside a transaction function.
- **Cause:** Only the writer ends a transaction whose function has run.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/update-in-blocked-batch-ignores-context`, which is expected to fail.
