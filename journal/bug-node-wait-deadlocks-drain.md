# A wait through a `Node` deadlocks a drain (open)

**Found by** the model tester `waits`.

**Symptom.** The drain hangs while a run waits for a call that another instance stores and routes back.

**Cause.** `traceDrain` starts only at the instance's own calls, and not at runs with a remote `CallWait`.

No fix was attempted.

**Test.** `testdata/bugs/waits/node-wait-deadlocks-drain`.
