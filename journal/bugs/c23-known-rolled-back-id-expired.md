# C23: a rolled-back id was reported as expired

**Found by** the model tester `history`. Once GC had passed the id of a rolled-back call, `GetStatus` said `expired`, which claims that the call existed.

**Cause.** The lookup knew only the range of ids that GC had swept.

**Fix.** The next commit stores the ranges of rolled-back ids in `callkernel_discarded`.

**Still open.** Only the latest 100,000 ranges are kept. Any subset of the issued ids can be rolled back, so a right answer for ever would need storage without a bound.

**Cost.** A row for each rollback that made calls, and a map lookup for each new call.

**Test.** `TestRolledBackIDStaysUnknownAfterRetention`.
