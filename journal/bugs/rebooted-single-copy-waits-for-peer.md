# Regression: after a reboot, a single copy serves nobody while one caller is down (limit)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An instance with one copy serves nobody after a reboot or in a new container. It waits while any peer that it knows is down. Start or
  unlist that peer, run `callkernel init SERVICE --force`, or use replicas.
- **Cause:** Without a restart proof, the fix of A18 waits for every known, listed peer, also after a clean shutdown.
- **Fix:** None that is safe. A snapshot of a volume that was shut down has the same bytes and file identity as the volume itself, and the silent peer can be the only one that
  saw later commits. Serving only the other peers would show them stale rows, and run a key again.
- **Test:** `testdata/bugs/replication/rebooted-single-copy-waits-for-peer`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g8). A single copy needs `replicas: 1`, and the script asserts that default.
