# A `Submit` in a handler deadlocked a shard move

**Found by** the model tester `shards` (`testdata/bugs/shards/handler-submit-deadlocks-shard-move`). The run never ended, and its shard was never released. A regression of a6b544bf.

**Cause.** The old owner refused the key, and the new owner waited for the run.

**Fix and test.** Those of `query-deadlocks-shard-move.md`: the holder of a shard stores its keys. The script failed before that change.
