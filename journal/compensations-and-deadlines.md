# What may end a compensation, and who enforces a deadline

## Compensations

A refund whose handler failed for 25 s ended `failed` after ten attempts, while its parent was cancelled and nothing was logged.

| Option | Assessment |
|---|---|
| The caller makes the call again after a failure | It works with old callees. But the caller cannot tell an exhausted retry limit from a permanent error, and a second call has another idempotency key |
| The call carries a flag, and the callee lifts its limits | Chosen. Descendants inherit the flag through the context of their handler or hook |

A `Permanent` error still ends a compensation. Its descendants need that to fall back from one child to another, and repeating a
refund that its handler has refused would change nothing. The caller logs each such failure as an error, without throttling.

## Crashes

Eight kills from outside, each just as a correct function starts, are indistinguishable from a function that kills its process.
Functions without a retry limit now wait for a backoff from 2 s to an hour, and every further crash extends it.

I also tried that backoff for ordinary handlers, which then failed at the tenth attributed crash instead of the sixth. Any threshold
is beaten by one more kill, and real culprits cost more: 24 fatal calls caused 322 to 336 crashes where the simulator's test allows
288. It was removed. Such a call fails without an effect, which its caller can see and act on.

## Deadlines

A call with a 300 ms timeout started 1.2 s late and committed, because only its caller, which was stopped, enforced the deadline.
Comparing the stored deadline with the callee's clock would cancel healthy calls whenever that clock is ahead. So the call message
has the remaining time. The run can expire late by the transit time, but not early.

A caller takes a `cancelled` status without its own request as proof that it has lost commits. It now excuses exactly the status of
an expiry for a call with a deadline. A caller of wire version 2 would fence itself, so it sends no timeout and gets no expiry.

### Time in transit

At b70e4a4 a network stall of 1.5 s let calls with a 300 ms timeout commit, because the remaining time counted from their arrival. The cancel was
behind them in the same stream.

| Option | Assessment |
|---|---|
| Compare wall clocks, with a margin | A clock that is ahead by more than the margin cancels every call |
| The callee tracks the lowest difference between send and arrival times | No further message. But if the caller's monotonic clock stops, as in a suspended VM, every later call looks late, and no one-way sample can disprove that |
| Reject a call that looks late, and let the caller decide | Safe, but it needs one of the other options to find those calls |
| The caller bounds the callee's clock from a round trip, and sends the deadline on that clock | Chosen. A delay only loosens the bound, and a reading above the bound disproves it |

The first reading is in the `Hello`, because a separate exchange would leave the first calls of a connection without one. My first version stamped
the report with the time of the writer's batch, which can precede the query; the tightest sample would then have been the most wrong one. It is stamped when it is sent.
An idle connection is not kept fresh, which would cost every idle pair of instances a message; its bound loosens by 500 ppm instead.

`Submit` had the same fault without a network: a relative timeout started when the owner committed the call, after any failover. The submitting node now
subtracts its wait. The one message to the owner's node is still not counted.

## Retry limit

With ten attempts the longest delay was 12.8 s, so the documented 30 s was never reached. Twelve is the fewest that reach it. A longer
first delay would have slowed every transient failure instead.
