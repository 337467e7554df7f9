# A snapshot over a slow link restarts and never finishes (open)

- **Found by:** running the [contradiction](contradictions.md) about the duration of `Shutdown`.
- **Symptom:** A fourth node from DNS joined over a link of 1.4 Mbit/s with a queue of 100 ms. A snapshot of about 8 MiB, which needs 50 s, began 6 to 8 times in 100 s and never finished.
  With 20 MiB, the partial file was never seen with 2 MiB. With 60 MiB, the node had no copy after 78 MB and 460 s, and a follower's `Shutdown` returned `ErrReplicasNeeded` after 300 s.
  In some runs the leader also handed its instance over again and again, as a node that "cannot reach peers that other nodes reach". The three voters kept their copies. 0579392 fails the script too.
- **Cause:** Not traced. Each attempt starts from the beginning. The leader reports the new node as unreachable within 2 s of starting a snapshot, so its probes probably time out behind
  the snapshot's data. Two of three runs restarted without any transfer of leadership. The rate from which a snapshot finishes was not measured.
- **No fix was attempted.**
- **Test:** `testdata/bugs/remaining/snapshot-restarts-on-slow-link`, which is expected to fail, and did in three of three runs. Its control passes.
