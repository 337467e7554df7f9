# One old disk stopped a healthy instance with a false report of two histories

- **Found by:** the model tester `forks`. It is a regression of 44aeac48.
- **Symptom:** A follower returned with an image from a time of two voters. The two intact nodes stopped, and `callkernel status` asked the operator to choose a history.
- **Cause:** The check took a reply's configuration for the latest one up to its last index. After a rollback, that index is the floor from the confirmation, and the configuration that of the image.
- **Fix:** 44aeac48 is undone.
- **Cost:** [The fork of 0579392](old-release-fork-overwrites-majority.md) is open again.
- **Tests:** `testdata/bugs/replication/old-disk-after-demotion-reports-fork` and `old-disk-of-pair-reports-fork`, which failed with that commit.
