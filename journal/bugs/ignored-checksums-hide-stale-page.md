# A single copy returned a stale page once its saved checksums were ignored

- **Found by:** reading, as the limit of [an earlier fix](single-copy-reads-stale-page.md), and confirmed on real processes.
- **Symptom:** After a lost write, `View` returned a balance of 100 that a confirmed commit had set to 40. It took a power loss on a loop device just after a clean stop, or another program's write.
- **Cause:** The old page matches its own checksum. Only `PATH-checksums` reveals it, and that file was ignored unless it described the database's current state. It was never synced.
- **Fix:** The file is synced at each restart of the WAL and at a clean close. Before `Open` adopts another program's writes, it compares each page that still matches its own checksum
  with the table of the last seal: that program cannot have changed such a page. The table also applies while that program's commits are still in the WAL.
- **Failures of the first attempt:** The sync changes the simulator's traces, and three runs then failed. It caused none of them.
  - Seed 586 of `lost-machines` at 2de3f342 reported a false fork. It passes there without the voter check, which [was undone](old-disk-reports-fork.md) since.
  - In seed 801 of `failover`, all connections of a node were reset during its `Shutdown`, which then refused with `replicas_needed`. The check accepts that
    after a fault, but took this one for the restart fault itself. It now counts such a reset.
  - `TestReplayedDrainWaitDoesNotReopenFinishedDrain` replayed before the callee had its session, so nothing was replayed. It now repeats the attempt at the next frame.
- **Cost:** One more sync per checkpoint of a single copy, and one more read of the file after another program's write. The throughput was not measured.
- **Limit:** [A power loss during the save](power-loss-hides-stale-page.md), and the other cases listed there.
- **Tests:** `TestSingleCopyDetectsLostWriteAfterPowerLoss`, `TestSingleCopyDetectsLostWriteAfterAnotherProgramsWrite`, both seen failing without the fix, and `testdata/bugs/storage/ignored-checksums-hide-stale-page`.

**Recurrence.** The script failed again once single copies committed through the log, since a replica adopted another program's writes without that comparison.
A replica now saves the table at every clean close, and compares it before it adopts such writes (`TestReplicaDetectsLostWriteAfterAnotherProgramsWrite`).
The close syncs that table, so a power loss does not disable the comparison (`TestChecksumsOfClosedReplicaSurvivePowerLoss`).
