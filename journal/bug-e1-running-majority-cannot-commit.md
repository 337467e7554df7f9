# E1: Two running nodes of three commit nothing after process crashes (open)

- **Found by:** the model tester `known`.
- **Symptom:** Two running nodes of three commit nothing. It happens when one was down for over a minute and another crashes before it is back. Start
  the third node.
- **Cause:** `internal/replication/membership.go:205` demotes the silent voter after 60 s although no spare exists. Its promotion needs both remaining
  voters.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/known/running-majority-cannot-commit`, which is expected to fail.
