# Restoring one instance of the only service confirmed the others empty

**Found by** the model tester `restores`. Their backups, which were copied later, became `.unused`.

**Cause.** Without another service, new siblings confirm each other, and they did not learn that the formation was a restore.

**Fix.** The membership record stores that fact. A new database of such a service is fenced instead of confirmed, unless a peer says that its predecessor is retired.
A later backup then [replaces it](a8-restore-replaced-by-empty-instance.md), and `recover` continues it without rows.

**Cost.** Each instance without a backup needs `recover`, as it already did beside another service. 0579392 drops the field, which would stall the formation, so the
protection needs this release on every founder.

**Test.** `TestRestoreOfOnlyServiceFencesInstanceWithoutBackup`, seen failing without the fix.
