# A timeout starts when the kernel releases the call

**Problem.** A timeout counted from the creation of its call. `WithDelay(2s)` with `WithTimeout(1s)` was accepted and could never start. After 8 s of downtime, a schedule with
`FireAllMissed`, `QueueOverlap` and a timeout of four executions lost 5 of its 8 ticks without a log line.

| Option | Result |
|---|---|
| Refuse a timeout that does not exceed the delay | A slightly longer one still leaves almost no time, and ticks are not covered |
| Add the delay to the deadline | Downtime across the start time still uses the timeout up. This is the behaviour before database format 8 |
| Fire a queued tick only once the previous one has ended | Needs no stored field, but a queue would count as missed ticks, and an ordering key that two schedules share is not covered |
| **Store the timeout, and set the deadline when the call leaves its delay or its schedule's queue** | Chosen |

The wait for an ordering key or for a callee still counts for other calls: it depends on the callee, and a timeout is how a caller bounds that.

An absolute deadline that lies ahead, but not after the start time, is refused. One that has passed is accepted, and cancels the call. Refusing that too would make a hook
that retries with a delay and the original deadline fail for ever.

**Cost.** About 60 lines. `WithDelay` with `WithTimeout` now ends later than before, by the delay. `WithDeadline` keeps a fixed end.

**Revised.** Counting from the release let a delayed call [take effect long after its deadline](bugs/delayed-call-outlives-timeout.md). Its timeout now counts from its start time, and only that of a queued tick from its release.
