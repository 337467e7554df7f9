# The stale restart proof of an earlier host accepted a rollback

**Found by** the model tester `regressions`. A volume moved from host A to host B, was rolled back to a snapshot from B, and started on A while its callee was down. A call took effect twice.

**Cause.** Any database that contained the proof's position passed, and every later snapshot contains that of A.

**Fix.** The proof counts only if this host began every later epoch of the database. Before its first commit, a start stores the latest epoch and the new one in a second file on tmpfs.
A start whose latest epoch is foreign stores nothing, so the next one waits too.

**Rejected.** Requiring the proof's epoch to be the latest. A process that is killed while it verifies would then wait for every peer.

**Cost.** One more page of tmpfs. A volume that returns to an earlier host waits for its peers, as on a new one.

**Still open.** A snapshot from the time at which the volume left A passes on A: neither the volume nor the host has any trace of B.

**Tests.** `TestRestartProofIsRefusedAfterDatabaseRanOnAnotherHost`, `TestRestartProofSurvivesStartsThatStoreNoPosition`.
