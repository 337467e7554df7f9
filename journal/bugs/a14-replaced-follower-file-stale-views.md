# A14: a follower whose file was replaced served stale Views

**Found by** the model tester `storage`.

**Symptom.** After an earlier copy was renamed over its file, a follower took over, wrote to the old inode and read the new one.

**Cause.** Only a leader checked its path, against whichever file had it at the takeover.

**Fix.** The replica compares its path with the file that it opened at each apply, sync, verification and takeover. An idle follower notices only at the next of
those.

**Cost.** One `stat` for each of them.

**Test.** `TestFollowerNoticesReplacedFile`.
