# After a reboot, a sole voter silently drops a damaged last batch (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** The last confirmed commit is missing, and nothing reports it. It happens when the end of the log of an instance's only node is damaged
  and the host reboots. Use three replicas.
- **Cause:** Without the restart proof, the batch looks like a torn write.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/rebooted-sole-voter-drops-last-batch`, which is expected to fail.
