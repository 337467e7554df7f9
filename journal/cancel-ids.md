# Cancel ids that survive a rollback

## Problem

A `CancelID` was the call id and a dense number. A request that was rolled back, or lost in a crash before its commit, left
its number to the next request or to the deadline. `WaitCancel` on the old id then said "stopped" for a request that never
existed. The audit found this; `TestRolledBackCancelStaysUnknownAfterItsNumberIsReused` reproduces it.

## Options, by analysis

| Option | Outcome |
|---|---|
| Skip the numbers of rolled-back requests | A crash forgets them, and that is the case in which a client asks: after `ErrSyncFailed` |
| Draw the number from the record counter, or at random | The counter restarts at the last commit. Both break the documented meaning of `Number` |
| A token for the first request only | Enough for "stopped", but a later rolled-back request would still look committed |
| A row per request in the table of idempotency keys | No format change, but two more index writes for 1 call in 20 |
| A token per request in the call's record | A client that repeats a cancel in a loop makes the record grow, and each request rewrites it |
| A token per range of requests | Chosen |

The machine reuses its token until a draft that holds it is discarded, a transaction is rolled back or the process restarts.
A cancelled call costs 10 more bytes, and other calls none. An id without a token matches by number, so ids that the first
release handed out keep their meaning, including their ambiguity.
