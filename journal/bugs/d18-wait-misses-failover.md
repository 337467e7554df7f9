# D18: a wait at a blocked writer ignored its context and the failover

**Found by** the model tester `connectors`.

**Symptom.** `?wait=3s` had no answer after 45 s, although the call had finished on the next leader.

**Cause.** Only the writer ended a wait. A queued `Submit` missed the failover in the same way.

**Fix.** A wait whose context has ended removes itself if the writer has not done so within 250 ms. Half a second after `Abort`, every wait and every `Submit`, `Cancel` or signal that has not begun ends with the cause.
A transaction whose function has run in the blocked batch still waits for the writer.

**Cost.** Two lock operations per wait or request at a replicated instance.

**Test.** `TestWaitsLeaveLeaderWithBlockedWriter`.
