# A drain loads every open call into memory (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An instance's memory grows sharply when a drain starts. It happens with many open calls that wait for signals. Let such calls finish
  first, or leave memory for them.
- **Cause:** `StartDrain` calls `restoreAllRecords` (`internal/protocol/drain.go`).
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/drain-loads-every-open-call`, which is expected to fail.
