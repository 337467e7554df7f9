# A21: an offline edit of every replica left none usable

**Found by** the model tester `storage`.

**Symptom.** After the same `ALTER TABLE` on each stopped node, all waited for a snapshot.

**Cause.** A follower could not apply its last entry over the edit. The leader could commit the edit only with a follower, and sent no snapshot before. If the
leader had stopped during a commit, it could not apply that entry either.

**Fix.** A snapshot can carry an uncommitted edit, and its receiver then awaits that commit like the sender. A replica that closes during a commit stores that
commit's checksum in the filler of page 1. Nobody has seen its effect, so the replica skips it, and the edit's entry undoes its pages. Merging the two was
rejected: an offline `CREATE INDEX` would lack the entry's rows.

An interrupted commit of over 8 MiB cannot be skipped, and a `VACUUM` of every file is not covered.

**Cost.** None.

**Test.** `TestOfflineMigrationOfEveryReplicaContinuesFromLeadersFile`.
