# Two peers that are restored from agreeing backups run a call again (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A finished call runs again with another result, and nothing reports it. It happens when its caller and callee are both restored from
  backups that were taken after a shutdown. Restore one service at a time, and recover it before the next.
- **Cause:** Each quarantined copy confirms the other, since both have lost the evidence.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/two-restored-peers-repeat-call`, which is expected to fail.
