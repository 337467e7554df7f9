# A rollback of a single copy passes if no peer saw the lost commits (limit)

- **Found by:** reading, as the remainder of [A18](a18-rolled-back-copy-repeats-call.md), and confirmed on real processes.
- **Symptom:** A single copy runs a `Submit` while its only peer is down. After a rollback of its volume and a reboot, that peer confirms it. The same idempotency key runs again with another result, and `status` exits with 0.
- **Cause:** The lost commits were known only to the volume and to the restart proof, which the reboot has erased.
- **At first:** Open, by argument and without an attempt. The disk and every peer have exactly the state that they would have if the instance had stayed down since the snapshot, and that start must succeed.
  Only a commit that waits for another machine leaves evidence, and that is replication.
- **Test:** `testdata/bugs/recovery/unwitnessed-rollback-repeats-key`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g8). A single copy needs `replicas: 1`, and the script asserts that default.
