# A snapshot passes on the host that its volume left (open)

- **Found by:** reading the limits of [an earlier fix](bug-stale-proof-hides-rollback.md). A model tester reproduced it.
- **Symptom:** A single copy returns old rows and confirms writes after a rollback. It happens when a snapshot from the time at which its volume left a host starts on that host while its peers are down. Run `callkernel recover --force` after a rollback.
- **Cause:** The restart proof of that host matches the snapshot, and neither shows the later start on another host.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/snapshot-passes-on-former-host`, which is expected to fail.
