# A Submit at a leader with a frozen disk ignores its timeout (open)

- **Found by:** the model tester `connectors`, as part of C24.
- **Symptom:** The first request after an `fsfreeze` has no answer until the file system thaws. Later ones reach the next leader.
- **Cause:** A transaction whose function has run waits for the writer, which the fix of D18 left.
- **Fix:** Open. Running the local request on another goroutine passed the script, but is not merged.
- **Test:** `testdata/bugs/remaining/submit-at-frozen-leader-ignores-timeout`, which is expected to fail.
