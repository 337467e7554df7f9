# A handler that waited through a `Node` kept its concurrency slot

- **Found by:** the model tester `records`.
- **Symptom:** With `WithConcurrencyLimit(2)`, two handlers in `SubmitAndWait` stopped the calls that they waited for, and every later call of the
  method.
- **Cause:** Only the waits of the attempt's own `Kernel` told the machine. The traces of drains, shard moves and ordering keys missed the others too.
- **Fix:** `engine.WaitInAttempt` serves every wait whose context belongs to an attempt. If another instance made the call, a `LateDependency`
  continues the trace there. 0579392 ignores that message.
- **Cost and limits:** A wait for a call of another instance sends one message at intervals of 0.2 to 30 s. Without a connection to that instance, an
  ordering cycle is found only after `RejectionTimeout`. A wait with an unrelated context, and a loop over `GetStatus`, remain invisible.
- **Test:** `TestWaitThroughNodeReleasesConcurrencySlot` and `TestOrderingCycleThroughNodeFailsWithDeadlock`.
  That and `testdata/bugs/calls/node-wait-holds-concurrency-slot` failed without the fix.
