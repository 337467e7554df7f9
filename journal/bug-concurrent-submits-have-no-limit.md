# Concurrent `Submit`s take the leader's memory without a limit (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A node and its leader each take about 20 KiB per concurrent `SubmitAndWait`, without a limit. It matters with tens of thousands at
  once. Limit the concurrency of your own callers.
- **Cause:** `Submit` has no admission limit, and the leader holds every forwarded request.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/concurrent-submits-have-no-limit`, which is expected to fail.
