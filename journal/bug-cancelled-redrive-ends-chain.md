# A re-drive that is cancelled before its handler starts cannot be repeated (open)

- **Found by:** the model tester `replays`.
- **Symptom:** A re-drive cannot be repeated. It happens when a cancel or its deadline ends it before its handler starts. Re-drive once the
  compensations are done.
- **Cause:** Not traced.
- **Fix:** Open. See [bug-b29-admitted-faults.md](bug-b29-admitted-faults.md).
- **Test:** `testdata/bugs/replays/cancelled-redrive-ends-chain`, which is expected to fail.
