# Deadlines use a monotonic clock that the next leader continues

**Problem.** A deadline was stored as a wall time. After a failover to a node whose clock was 3 minutes ahead, a caller cancelled its calls at once, and a callee
did so if its caller was down. A clock that was behind made them late. With `FireAllMissed`, a clock that was 300 s ahead for 5 s fired 150 ticks, which cannot be taken back.

## Options

| Option | Result |
|---|---|
| Leave the deadline to the callee, ask the callee for the remaining time, or shift by a measured wall offset | Each was built earlier, and each [charged after a deadline](bugs/caller-failover-expires-call-early.md) |
| Store the remaining time, as the retention clock does | Downtime would not count, so a call could take effect long after its timeout |
| Store deadlines on the new clock | The prototype. Every reader then has to convert: the inspector, `CallInfo`, the wire and the key of an eviction. Its offset was rounded to seconds, which could end a timeout of 100 ms at once |
| **Store the wall time and the offset of the new clock** | Chosen. Records of earlier formats have the offset 0, readers show a wall time as before, and nothing is stored while the offset is 0 |

## Design

- The clock is an origin plus the leader's monotonic time (`internal/protocol/deadlineclock`). Each node reads the monotonic clock of the leaders of its replicas, with the
  request that forwarded timeouts already used, at a takeover and then once a minute. It takes the lower bound, so a failover adds a round trip and never subtracts.
- The last four origins are stored, since a leader can die before anybody has read its clock. A node keeps at most 256 readings.
- The offset changes in steps of 1 ms. The two clocks are not read at one moment, so an exact offset would differ in every record.
- Index keys stay wall times. After a forward step an entry is due early, and gets a new key. After a backward step of more than 1 s a scan visits every timer and evicted
  record in batches. A second index on the new clock would avoid that scan, but an evicted run has both kinds of due time, and old entries would have needed the first mechanism anyway.
- A callee asks its caller's wall clock only for runs from before the last start without a reading. Asking for every loaded run let a caller's wrong clock extend an exact expiry.
- Ticks use the earlier of the wall clock and the last offset that has lasted 10 minutes. Following a backward step at once was the first idea. The end of a short backward step
  would then have looked like a forward one, and delayed ticks for 10 minutes.
- Until database format 8 the offset is 0, because b445def9 compares the stored times with its wall clock.

**Wrong guess.** The earlier proof that no fix exists compared a step with a pause of all hosts. It covers only histories in which the monotonic clocks stop too.

**Limits.** A process without a reading trusts its wall clock, and a lasting step is followed. `docs/guarantees.md` has the histories.

**Cost.** About 430 lines of product code. One small request a minute between a follower and each of its leaders. A real correction of the clock delays ticks by up to 11 minutes.

**Tests.** `TestCallerKeepsTimeoutsThroughFailoversBetweenWrongClocks`, `TestCalleeKeepsTimeoutsThroughFailoversBetweenWrongClocks` and `TestTicksIgnoreForwardStepUntilItHasLasted` in the simulator.

## Delays and waits

`Sleep`, `After`, `Timer.Set`, `WithDelay` and retry backoffs at first kept the wall clock, so a failover [ended a `Select` early](bugs/select-timeout-follows-wall-clock.md). From format 9 they use this clock.

| Option | Result |
|---|---|
| Reuse the offset that a call or run stores for its deadline | No format change. But a record without a deadline has 0 there, so the upgrade would shift each stored wait by the whole offset |
| Convert `WithStartTime` and `Timer.SetAt` too | One rule, but a time of day would keep the error of a clock that is corrected later |
| **An optional offset beside each stored end of a duration** | Chosen. A time without one follows the wall clock, which covers both earlier records and times of day |

The times at which a signal arrived and a child ended have no such flag. Those from before format 9 count as having the offset 0, which can only change the order of two cases that are both ready.

A process without a reading [never continues before a stored time](bugs/corrected-clock-step-stops-schedule.md). Always falling back to an earlier offset was the first idea. With skewed nodes, a clock
that is 2 s behind would then move every deadline forward by the whole skew, so an earlier offset applies only if it fits more closely than the stored one.
