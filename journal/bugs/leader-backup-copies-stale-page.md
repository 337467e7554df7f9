# The backup of a leader copied a stale page

**Found by** reading. The model tester `remaining` reproduced it.

**Symptom.** A backup lacked confirmed rows, although the command succeeded.

**Cause.** `backup` compared the checksum of the whole database only for a running follower. An old page passes its own checksum.

**Fix.** A leader publishes the checksum of its latest commit, and of the one that it is finishing, in 8 bytes of the WAL index that SQLite only locks. A backup reads them before and after
it begins its snapshot, and compares the finished copy. It compares a closed replica with its label, and a single copy with its [saved checksums](single-copy-reads-stale-page.md).
A leader of 0579392 publishes nothing, so its backup is not compared.

**Cost.** A backup reads its copy once more.

**Tests.** `TestBackupRefusesStalePageOfReplica`, `TestBackupDuringCommitsFindsNoStalePage`.
