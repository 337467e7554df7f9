# A callee's clock cancelled calls before their deadline

**Found by** the model tester `single-copy`.

**Symptom.** After a clock step, or a failover to a node whose clock was ahead, a call expired after 2 to 7 s of its 120 s.

**Cause.** A run that was loaded from disk had its expiry only as a wall time of the callee.

**Fix.** The callee then reads the caller's wall clock, which defines the deadline, and corrects the expiry in memory. A run that seems to have expired neither starts nor ends until the answer.
Without one after 5 s, the callee's clock decides, since nothing else can while the caller is down.

**Cost.** Two messages of wire version 5, at most once a second per peer. With its caller down, such a run is reported as cancelled up to 5 s later.

**Test.** `TestClockOfRestartedCalleeExpiresNoRunEarly`.
