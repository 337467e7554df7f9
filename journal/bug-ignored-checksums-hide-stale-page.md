# A single copy returns a stale page once its saved checksums are ignored (open)

- **Found by:** reading, as the limit of [an earlier fix](bug-single-copy-reads-stale-page.md), and confirmed on real processes.
- **Symptom:** After a lost write, `View` returns a balance of 100 that a confirmed commit had set to 40. It took a power loss on a loop device just after a clean stop, or another program's write.
- **Cause:** The old page matches its own checksum. Only `PATH-checksums` reveals it, and that file is ignored unless it describes the database's current state. It is never synced.
- **Attempt:** A sync of the file at each restart of the WAL and at a clean close, in `savePageChecksums`. The same power loss then gave `storage_failed`.
  It was left out: `TestReplayedDrainWaitDoesNotReopenFinishedDrain` then failed, as did seed 801 of the scenario `failover`, and the round had no time left to find out why. It is worth repeating.
  It costs a sync per checkpoint, and leaves a power loss between that write and the sync of the WAL's header, which two alternating tables would cover.
- **Not attempted:** Another program's write. A page that it has changed cannot be told from a stale one by the latest checksum alone.
- **Tests:** `power-loss-hides-stale-page` and `ignored-checksums-hide-stale-page` in `testdata/bugs/remaining`, which are expected to fail.
  The first puts the file's previous content back, since the host's writeback would make a real power loss unreliable.
