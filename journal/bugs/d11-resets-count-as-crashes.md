# D11: connection resets counted as crashes

**Found by** the model tester `history`.

**Symptom.** After a few resets of the leader's connections, the kernel searched for a function that kills its process, and the next failover took a minute.

**Cause.** A closed connection was taken for the end of the process.

**Fix.** The new leader withdraws the crash when the old process reports again. The first attempt lost that commit to the handover, which the same report starts, so the handover now waits for it.

**Rejected.** Counting a crash only after a refused dial: a firewall that resets connections refuses dials too.

**Cost.** One commit before such a handover.

**Incomplete.** The crash stayed counted if the new leader stopped before it heard the old one; see [repeated resets](repeated-resets-stall-failover.md).

**Test.** `TestConnectionResetsAreNoCrashes`.
