# A remote child that waits for a signal deadlocks a shard move (open)

**Found by** the model tester `waits`.

**Symptom.** The call that would send the signal is rejected with `wrong_shard`.

**Cause.** `maySendAwaitedSignal` sees only the waits of the shard's own runs.

No fix was attempted.

**Test.** `testdata/bugs/waits/remote-signal-child-deadlocks-shard-move`.
