# A query that an open run depended on deadlocked a shard move

- **Found by:** the model tester `records`.
- **Symptom:** The run stayed open and the shard was never released. It was a regression against 0579392.
- **Cause:** The old owner refused queries once its directory gave the shard away, the new owner until the release, and the release waited for the
  run. `Submit` had the same cycle. A run that needed another moved shard had a second one: that shard was released at once, and the documented
  procedure lets the new owner claim it only after the last release.
- **Fix:** The instance that owns a shard in its database serves its queries and submissions, and one that refuses names that holder. While one moved
  shard has open runs, the old owner keeps the others too, until an instance asks for them.
- **Cost and limits:** A second round trip during a move, and one input of the writer per refused query. A holder is named only from database format
  7.
- **Test:** `TestRunInMovingShardQueriesAndCallsMovingShards`.
  That and `testdata/bugs/shards/query-deadlocks-shard-move` failed without the fix.
