# Listed instances of the only service start empty before the restored one (open)

**Found by** varying [the partial restore](bug-partial-restore-of-listed-instances.md): the node with the backup stays down.

**Not fixed.** The five empty nodes see the same disks, directory and messages as in a first start whose sixth node is late. Waiting for every sibling
[stops such a first start](bug-a5-empty-instances-confirm-each-other.md). That is an argument, not an attempt.

By reading, the other fix also does not cover single copies, which have no record, or a backup that `recover --database` has already recovered, which looks like a single copy that gains replicas.

**Test.** `testdata/bugs/remaining/restored-instance-starts-last`, which is expected to fail.
