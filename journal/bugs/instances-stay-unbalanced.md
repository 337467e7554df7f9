# Two instances stayed on one node while others ran none

- **Symptom:** `testbed sim --scenario failover --seed 100368`, at 32bac2b7, had 3 instances on 5 listed nodes. One node still ran two of them 5 minutes after the last fault.
- **Cause:** The simulator. A slow core made the preferred node report a broken link seven times in 16 s. Each report doubled its hold, up to 2 minutes. The simulator stops the heartbeats of an
  idle cluster after 90 s, so no tick ended that hold. With 200 s the same seed returns the instance at 151 s, and passes.
- **Fix:** The check of the balance keeps the heartbeats running. A hold also doubles only once it has ended, so one fault no longer earns the longest.
- **Test:** None. A script with four relapses passed without the simulator's fix too, for a reason that was not traced.
