# Regression: after a reboot, a single copy serves nobody while one caller is down (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An instance with one copy serves nobody after a reboot or in a new container. It waits while any peer that it knows is down. Start or
  unlist that peer, run `callkernel init SERVICE --force`, or use replicas.
- **Cause:** Without a restart proof, the fix of A18 waits for every known, listed peer, also after a clean shutdown.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/rebooted-single-copy-waits-for-peer`, which is expected to fail.
