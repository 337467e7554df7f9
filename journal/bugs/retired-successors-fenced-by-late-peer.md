# A peer that had missed a retirement fenced the successors

**Found by** the model tester `procedures`. 3 to 5 of 8 successors were fenced, and `retire` never exited with 0.

**Cause.** Siblings confirmed a successor before it had heard from a peer that knew of the retirement. Each lost instance also counted as a failed peer of the others.

**Fix.** Since [A5](a5-empty-instances-confirm-each-other.md), siblings confirm nothing. `retire` no longer waits for an instance that is retired itself.

**Cost.** While the late peer is down, the successors need `init --force`, which the script now runs.

**Test.** `TestNewDatabaseWaitsForConfirmersOfEveryService`, and the end of `TestPeerThatNeverMetRetiredDatabaseRefusesIt`.
