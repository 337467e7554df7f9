# A lock holder that had released its only slot could not continue

**Found by** reading the limits of [a fix](lock-across-node-wait-deadlocks.md).

**Symptom.** A method with `WithConcurrencyLimit(1)` stopped if its handler held a lock across `SubmitAndWait`. 0579392 kept the slot in that wait.

**Cause.** The next attempt took the slot and blocked on the lock.

**Rule.** A wait through a `Node` keeps the only slot. The method's waits release it from the time that one is for the method itself, or has kept it from another run for 3 s.

**Limit.** While a wait lasts and another run is queued, the awaited call may need that run, or that run may need the waiter's lock. The kernel sees neither dependency, so a lock across
a longer wait still stops such a method. With a higher limit, the same holds for waits that always release their slot, and for several locks.

| Other option | Outcome |
|---|---|
| Always keep the only slot | Tried earlier. It deadlocks a wait whose call needs the method through another one |
| Resume the waiter above the limit after a stall | By analysis, a slow attempt looks like a blocked one, so it would break the limit in ordinary use |
| End the attempt that has taken the slot | By analysis, it discards long work, and does not free a goroutine that waits for a `sync.Mutex` |
| Lend the slot only to runs that a trace from the waiter reaches | Not built. It misses a run that has to send a signal, and a wait of days would stop the method |

**Cost.** Short waits of such a method no longer overlap. One that needs the method indirectly takes 3 s longer, once per leader.

**Tests.** `TestShortWaitThroughNodeKeepsOnlySlot` and `testdata/bugs/calls/lock-holder-loses-only-slot` failed without the rule. `TestOnlySlotIsReleasedForAwaitedCallAfterTimeout` checks the other side.
