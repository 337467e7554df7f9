# A claim skipped a drained, listed instance, and its keys ran again

**Found by** the model tester `shards` (`testdata/bugs/shards/claim-skips-drained-former-owner`). 56 of 100 repeated `Submit`s charged twice.

**Cause.** A claim omits a drained instance after one failed connection, and only an answer made an instance a former owner.

**Fix.** The claimant stores each omitted instance that is listed as a former owner of all acquired shards. A key query or its removal ends that.

**Cost.** A `Submit` of a new key of those shards waits while that instance is listed and down, even if it has no keys. Keyed calls do not wait.

**Test.** `TestClaimStoresUnreachableDrainedInstanceAsFormerOwner`, which failed without the fix.
