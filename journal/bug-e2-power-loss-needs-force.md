# E2: After a power loss, one dead host stops two intact replicas (open)

- **Found by:** the model tester `known`.
- **Symptom:** Two intact replicas commit nothing. It happens when they have rebooted and the third host stays down. Start that host, or run
  `callkernel force`.
- **Cause:** `internal/replication/restart_proof.go:76`: a start without a proof needs a reply from every voter.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/known/power-loss-needs-force`, which is expected to fail.
