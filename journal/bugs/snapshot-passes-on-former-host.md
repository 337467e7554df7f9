# A snapshot passes on the host that its volume left (limit)

- **Found by:** reading the limits of [an earlier fix](stale-proof-hides-rollback.md). A model tester reproduced it.
- **Symptom:** A single copy returns old rows and confirms writes after a rollback. It happens when a snapshot from the time at which its volume left a host starts on that host while its peers are down. Run `callkernel recover --force` after a rollback.
- **Cause:** The restart proof of that host matches the snapshot, and neither shows the later start on another host.
- **No fix is possible** while a single copy restarts without its peers. That is an argument, not an attempt. Host A, its tmpfs and every block of the volume are the same
  as if the process had stopped and the volume had never left, and the peers are silent in both histories. Waiting in both would stop each restart during a peer's outage.
- **Other evidence:** The inode's change time is restored with a block snapshot. A mount id changes with each new container, where the proof must hold, and not if the host
  keeps a shared volume mounted. An expiry of the proof only narrows the window, and depends on a clock.
- **Test:** `testdata/bugs/replication/snapshot-passes-on-former-host`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g8). A single copy needs `replicas: 1`, and the script asserts that default.
