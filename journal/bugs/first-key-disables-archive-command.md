# The first key disabled `callkernel archive`

**Found by** a model tester.

**Symptom.** After a deploy had added `KeyFile`, the command exited with 5 both with and without the key, until the retention had deleted the plain objects.

**Cause.** The inventory ended at the first object that a key does not authenticate.

**Fix.** With a key, it omits the periods before the first encrypted base, says so, and still compares their objects with their checksums. A plain object after
that base is a problem. The deploy still begins a new chain, and a restore of an earlier time omits the key.

**Test.** `TestInventoryContinuesAfterTheFirstKey`, and the case `archive/first-key-disables-archive-command`.
