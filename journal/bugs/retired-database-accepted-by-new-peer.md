# A peer accepted a database that it had retired

**Found by** the model tester `procedures`. The database returned, and charged for a cancelled call.

**Cause.** A peer that had never met the instance stored a retirement without an incarnation.

**Fix.** `retire` first collects the incarnations that any peer knows, and passes them to those that lack one.

**Cost.** A peer of 0579392 that lacks the incarnation refuses the request until it is upgraded.

**Test.** `TestPeerThatNeverMetRetiredDatabaseRefusesIt`.
