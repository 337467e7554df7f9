# A failed run of a short handler was never collected

- **Found by:** the simulator, `testbed sim --scenario faults --seed 913370976`: "GC is incomplete: row 54 remains in callkernel_failed_runs".
- **Cause:** A run expired under a release without its handler. That release could not know whether the handler had `OnAbort`, so it stored a failed run
  that awaited the hook, and such a row has no expiry. The next release had a short handler and no hook. `completeHook` overwrote `AbortPending` with
  whether anything was undone, so `saveFailedRun` took the run for one that had never been stored, and left the row.
- **Fix:** `closeRun` takes that result as a parameter. `AbortPending` stays set, so a row that awaited the hook is always replaced by one that expires.
  A row that an earlier release has left stays. It has no steps.
- **Test:** `TestFailedRunExpiresAfterItsHandlerTurnsOutShort`, which needs no particular seed.
