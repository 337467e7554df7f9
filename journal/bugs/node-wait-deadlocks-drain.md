# A wait through a `Node` deadlocked a drain

**Found by** the model tester `waits`.

**Symptom.** The drain hung while a run waited for a call that another instance stored and routed back.

**Cause.** `traceDrain` started only at the instance's own calls.

**Fix.** It also starts at each run that waits for a call of another instance, and at each re-drive that waits for its failed run.

**Cost.** A draining instance examines its resident runs at each trace.

**Tests.** `TestDrainAcceptsCallOfOtherInstanceThatItsRunWaitsFor` and `testdata/bugs/membership/node-wait-deadlocks-drain`. Both failed without the fix.
