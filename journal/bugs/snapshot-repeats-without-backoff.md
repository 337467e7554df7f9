# A snapshot that a follower could not store was repeated without a backoff

- **Found by:** the model tester `disks`.
- **Symptom:** A follower without space made its leader send the snapshot again about every 1.2 s.
- **Cause:** The only delay was one election timeout from the start of the previous snapshot.
- **Fix:** From the second consecutive failure that the follower reports, the delay doubles up to 10 s. A success or a restart resets it.
- **Cost:** A follower gets its snapshot up to 10 s after its space is freed.
- **Test:** `TestSnapshotThatFollowerCannotStoreIsRepeatedWithBackoff`, which failed without the fix. It was not rerun on real processes.
