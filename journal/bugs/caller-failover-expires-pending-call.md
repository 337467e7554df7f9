# A caller that fails over to a clock that is ahead cancels a pending call early

- **Found by:** the attempt to fix [caller-failover-expires-call-early.md](caller-failover-expires-call-early.md).
- **Symptom:** A call that no callee has started ends with `deadline_exceeded` long before its timeout.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Why no fix is possible for a step** (a proof, not an attempt): In the test, the followers' clocks step by 3 minutes and the leader dies. Now pause
  the caller's virtual machines for 3 minutes instead, let the followers resume and correct their clocks, and lose the leader. The followers see the
  same disks, messages and clock readings, and the callee never had the call. There the deadline has passed, and sending the call would charge late.
  Expiring it is the safe choice in both, since the call then truthfully has no effect.
- **Failed attempt for a constant offset:** In a prototype of 79 lines, each other node read the leader's wall clock once a second. At a takeover, it added the lower bound of
  its offset to the deadline of each open call that preceded the last reading. A pause or a correction of its own clock could not raise that bound. One run each, on real processes:

  | History | Without it | With it |
  |---|---|---|
  | The followers are 3 minutes ahead before the call, which is pending | `deadline_exceeded` | Done |
  | The same with [a running call](caller-failover-expires-call-early.md) | Not run | Done |
  | The two tests, whose clocks step just before the failover | `deadline_exceeded` | `deadline_exceeded` |
  | A call has a timeout of 30 s. The leader's clock steps back by 20 s, and the leader dies 24 s later. The callee starts after 36 s | `deadline_exceeded` | **Done, 6 s or more after its deadline** |

  The last row is a late charge, so it was not kept. A reading does not show which offset held when a call was made. Each step of the leader's clock would have to commit
  before the next reading is used. A record also does not say whether its deadline came from `WithDeadline`, which must not move if the old leader's clock was the wrong one.
- **Fix:** The [deadline clock](../deadline-clock.md), which the next leader continues. The arguments above hold only where the monotonic clocks stop or restart too.
- **Test:** `testdata/bugs/calls/caller-failover-expires-pending-call`.
