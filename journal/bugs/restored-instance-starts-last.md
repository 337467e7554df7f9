# Listed instances of the only service started empty before the restored one

**Found by** varying [the partial restore](partial-restore-of-listed-instances.md): the node with the backup stayed down, and the five others answered from empty databases.

**Cause.** Three siblings confirmed a new database, although all three could be just as new. The restored one also knew only some of its siblings, so it could not object to the others.

**Fix.** In the directory's only service, if that lists its instances, a new database waits for every sibling. The earlier rule of three applies only once an active sibling
that was never recovered has confirmed it, so an instance can still be added while another is down. Each instance meets all its siblings, so its backup fences an empty successor of any.
The rule is in the handshake, so it also covers [single copies](partial-restore-of-single-copies.md) and a backup after `recover --database`. No message changed.

**Wrong argument.** Waiting for siblings had [stopped a first start with a late node](a5-empty-instances-confirm-each-other.md) beside other services. Those do not use this rule, and the documented first start needs every listed node.

**Cost.** The first start of such a service of five or more waits for its last instance, or for `init --force`. Each instance has a channel with every sibling, so a drain,
and a single copy without a restart proof, wait for all of them.

**Limit.** A backup cannot object to an instance that it never met, such as one that was added after it.

**Tests.** `TestNewDatabaseOfOnlyServiceNeedsEverySiblingOrAnActiveOne` and `TestEmptyInstancesOfOnlyServiceWaitForSiblingThatKnowsThem`, both seen failing without the fix,
and `testdata/bugs/recovery/restored-instance-starts-last`.
