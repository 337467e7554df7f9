# A peer that had missed a retirement fenced the successor for good

**Found by** the model tester `restores`. That peer answered the empty successor before the peer that knew of the retirement.

**Cause.** The first objection fences a new database, and a stored fence ended every later `Open` before any peer was asked.

**Fix.** Each `Open` of a new database whose fence names another incarnation verifies again. A peer that has retired that incarnation removes the fence. Otherwise it applies when the verification ends,
so silence lifts nothing. The successor then informs the late peer, and `retire` need not be repeated.

**Rejected.** Deferring the objection until all confirmers have answered. While one is down, an empty database would not be fenced, so no backup could replace it.

**Cost.** Such an `Open` takes up to a second to fail. A node tries again only after its backoff, of at most 30 s.

**Test.** `TestRetirementRefutesFenceOfPeerThatMissedIt`, seen failing without the fix.
