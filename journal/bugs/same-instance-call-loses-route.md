# A `WithSameInstanceAs` call had no route once no instance owned its shard

- **Found by:** the model tester `windows`. It was a regression of [the routing by shard](compensation-writes-to-former-owner.md).
- **Symptom:** A second instance was listed without `shards`. An unsent release then failed with `unknown_service` after `RejectionTimeout`.
- **Cause:** `getRoute` ignored `Options.Instance` for a call that has a shard.
- **Fix:** Without an owner, the call goes to that instance, with `CallTerms.AllowsUnassignedShard`. The callee ignores the shard only if its own directory assigns it to nobody either.
  A call that is made while the shard has no owner now keeps the shard too, so it follows a later move.
- **Rejected:** Sending the call without its shard. A caller with the earlier directory would then write to the former owner after the rows were copied. Only a callee of 0579392 gets it that way.
- **Cost:** One flag of wire version 5.
- **Tests:** `TestSameInstanceAsReachesInstanceWhileShardHasNoOwner`, `TestFormerOwnerRejectsSameInstanceAsFromDirectoryWithoutShards`, both seen failing without the fix,
  and `testdata/bugs/calls/same-instance-call-loses-route`.
