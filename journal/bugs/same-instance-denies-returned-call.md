# `WithSameInstanceAs` denied a call whose result had been returned

- **Found by:** a model tester, with `calls/same-instance-denies-returned-call`.
- **Symptom:** Right after a failover, the option was refused with "has not started" for a call whose `WaitAt` had returned.
- **Cause:** It read the inherited record without checking that this was confirmed.
- **Fix:** It checks that before the refusal, so the function runs again once the callee has answered. A schedule with `SkipOverlap` likewise waits, instead of dropping its tick.
- **Not changed:** A purge lists such a call as open. It says truly that the call is not purged, and can be repeated.
- **Test:** `TestSameInstanceAsUnconfirmedCallDiscardsTheFunction`.
