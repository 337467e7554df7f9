# `Shutdown` stops waiting for a copy that takes more than 5 minutes (open)

- **Found by:** running the [contradiction](contradictions.md) about the duration of `Shutdown`.
- **Symptom:** A follower from DNS shut down while its replacement received a snapshot of 60 MiB at 1.4 Mbit/s. `Shutdown` returned `ErrReplicasNeeded` after 300 s, although
  its context had not ended and the bytes were arriving steadily. The error is true, and nothing is lost while the disk is kept.
- **Cause:** `waitForReplicas` counts only a replica that becomes dispensable as progress. A leaving follower does not know how far a snapshot between two other nodes is.
- **No fix was attempted.** It needs the snapshot's progress in the nodes' reports, which is a change of the wire format. Bytes received are not enough: a spare with a full disk
  received 1.3 GB of repeated snapshots in the same 5 minutes, and would keep `Shutdown` waiting until its context ends.
- **Test:** `testdata/bugs/remaining/shutdown-abandons-slow-copy`, which is expected to fail. Its control passes.
