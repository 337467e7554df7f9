# Root got `disk_full` although it could use reserved blocks

**Found by** the model tester `regressions`. On an ext4 volume that was 96% full, a sole voter that ran as root refused every commit of 500 kB, with 200 MiB left.

**Cause.** The check of free space from D22 read `f_bavail`, which omits the blocks that are reserved for root.

**Fix.** Root counts `f_bfree`, less the 4096 blocks that ext4 can withhold from everyone, and at least `f_bavail`. With `f_bfree` alone, D22 would return: it never reaches 0.

**Cost.** Root of a user namespace counts only `f_bavail`. Where the real user 0 may not use the reserved blocks, as with another `resuid`, a commit on a full disk waits for space instead of failing, as it does under a quota.

**Test.** `TestReservedBlocksAreFreeOnlyForRoot`.
