# An unused backup won against the backup of a later restore

**Found by** a model tester. The restored instance had one of the later backup's two rows.

**Cause.** Only an arriving copy set a restored file aside, so one on a node without a replica stayed, and was a restore at every start. Node names chose between two files.

**Fix.** Such a node sets the file aside once another runs the instance on a confirmed database. An earlier `.unused` file gets a number instead of being overwritten.
Nodes report the generation and last commit of their files, and the latest restores the instance.

**Costs and limits.** If a candidate is of 0579392, or is a replica's file, names decide as before, so that all candidates choose the same one. An earlier backup that is meant to win must be the only one in place.

**Tests.** `TestNodeWithoutReplicaSetsUnusedBackupsAside`, `TestLaterOfTwoBackupsRestoresInstance`, and `testdata/bugs/recovery/leftover-backup-displaces-later-backup`, which was seen failing without the fix.
