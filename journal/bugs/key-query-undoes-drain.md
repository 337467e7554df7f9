# A drained instance's key query made its peers forget the drain

**Found by** the model tester `shards` (`testdata/bugs/shards/key-query-undoes-drain`). After the removal, a quarter of all `Submit`s hung while `status` exited with 0. A regression of a6b544bf.

**Cause.** The periodic query about a former owner's keys was a `ShardQuery`, which the receiver takes for a claim. A claim ends the stored drain, so the removed instance stayed a former owner.

**Fix.** The key query has its own message kind, which changes no state at the receiver. `status` reports a former owner that has left the directory without a drain, and `--json` has `former_owners`.

**Tests.** `TestKeyQueryKeepsDrainOfItsSender` and `TestStatsReportFormerOwnerThatWasRemovedWithoutDrain`. Both failed without the fix.
