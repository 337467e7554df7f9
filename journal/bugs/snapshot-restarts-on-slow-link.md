# A snapshot over a slow link restarted and never finished

- **Found by:** running the [contradiction](../contradictions.md) about the duration of `Shutdown`.
- **Symptom:** A fourth node from DNS joined over a link of 1.4 Mbit/s with a queue of 100 ms. A snapshot of about 8 MiB, which needs 50 s, began 6 to 8 times in 100 s and never finished.
  With 60 MiB, the node had no copy after 460 s, and a follower's `Shutdown` returned `ErrReplicasNeeded`. 0579392 fails the script too.
- **Cause:** The leader sends 32 pieces ahead, which need 12 s on that link, and its heartbeats wait behind them. The receiver timed its leader out, dropped the next piece for lack of a leader, and failed the snapshot at the gap.
- **Fix:** A piece of the current term counts as a heartbeat. A leader whose log is stalled sends no heartbeats, so it now sends no pieces either.
  The script then finished with one snapshot and no transfer in 4 of 4 runs, and once each with 24 and 56 rows of 1 MiB.
- **Remains:** The fix is partial. At 4387ac1c and 27faf6d7, on a machine that also ran CI, the script failed in 3 of 4 runs, with 7 or 8 snapshots and 12 to 20 transfers of leadership.
  That was not traced. Its result varies, so CI runs only the slower case below.
- **Later:** The window [follows the queueing delay](snapshot-piece-exceeds-timeouts.md). The script then passed in 3 of 3 runs on four cores that were busy with other runs.
- **Cost:** None measured. The receiver needs the fix, and links on which [one piece exceeds a timeout](snapshot-piece-exceeds-timeouts.md) still fail.
- **Tests:** `TestSnapshotFinishesOnSlowLink`, seen failing without the fix, and `testdata/bugs/replication/snapshot-restarts-on-slow-link`. The stalled leader has no test of its own.
