# D9: a migration that filled the followers' disks stopped every instance

**Found by** the model testers `storage` and `review`.

**Symptom.** Part files kept both followers at 0 free bytes.

**Cause.** The log repeated the batch that did not fit, and the removal of a part file needed a later batch.

**Fix.** Followers report their free space, and refuse parts beyond it. The leader fails a slice unless a majority can store it and the database's growth, and
sends empty entries for the parts that it has given up.

A user quota is invisible to `statfs`, and still blocks the log. So does another program that takes the last 2 MiB.

**Cost.** One `statfs` per tick. A large commit needs 8 MiB of further space on a majority.

**Test.** `TestFullFollowersRefuseLargeChangeAndFreeItsParts`, `TestLargeChangeNeedsSpaceForGrowthOnMajorityOnly`.
