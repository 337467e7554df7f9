# A re-drive that started under 0579392 was suspended if several processes had saved its steps

- **Found by:** a maintainer, while fixing [the case of one process](bug-old-takeover-suspends-redrive.md).
- **Symptom:** As there, if the failed run had a restart or deploy between the undone step and a standing one.
- **Cause:** The takeover of 0579392 drops the `Build` and the time of the undone step, and ranks nothing. The re-drive's own steps then equal those of one in which
  another executable repeated the hold under a new name before a rollback.
- **Rejected:** Comparing the time of each standing step with the start of the re-drive depends on clocks, and misses a rename in an earlier re-drive.
- **Fix:** The superseded run keeps its steps, also under 0579392. An attempt reads the latest such run that has the undone step. A saved step that is unchanged since that run
  existed beside the undone one, which is what a [takeover rank](bug-upgrade-suspends-redrive.md) records. A step that was added later still suspends the run.
- **Cost:** While a re-drive has an unfinished `Do` or child with an `ErrorStep` of format 6, each attempt reads the steps of its earlier runs. Nothing new is stored.
- **Limit:** If the superseded run has expired before the repetition, nothing tells the two histories apart. The run is then suspended, and its reason names the declarations.
- **Test:** `TestSupersededRunOrdersStepsOfUnrankedTakeover` and `testdata/bugs/remaining/old-takeover-suspends-restarted-run` fail without the fix.
