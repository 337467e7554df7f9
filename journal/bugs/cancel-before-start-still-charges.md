# A delayed call overtook its cancel

**Found by** a model tester.

**Symptom.** 20 calls were cancelled while the caller's nodes were down. All charged once the nodes were back.

**Cause.** The kernel sent due calls before the relay had read the outbox. A backlog in the outbox, or an outage of PostgreSQL, had the same effect.

**Fix.** The kernel sends a relayed call only if a check of the last 2 s has found no cancel of it in the outbox.

**Cost.** Five reads a second. No relayed call is sent while the nodes cannot reach PostgreSQL, or the outbox has over 100,000 cancels.

**Test.** `TestWaitingCallDoesNotOvertakeItsCancel`, `TestGateHoldsRelayedCallsWithoutRecentCheck`.
