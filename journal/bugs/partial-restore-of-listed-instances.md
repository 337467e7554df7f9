# Listed instances of the only service confirmed each other beside a restored one

**Found by** a search for variants of [the same bug with `instances`](partial-restore-confirms-empty-siblings.md). Six listed instances lost every disk, one backup was restored, and the others answered from empty databases.

**Cause.** Without another service, three siblings confirm a new database. From five instances on, all three can be just as new. The record that says which instances have existed was lost with the disks.

**Fix.** A node of the only service that starts on a backup, with a record that lacks its instance, records every listed instance as having existed. The other nodes then wait for a backup or an empty file, and say so.
They need that record before they create their groups, so [a variant](restored-instance-starts-last.md) needed its own fix.

**Cost.** An instance that is listed at that moment and has never started needs an empty file too.

**Tests.** `TestListedInstancesDoNotStartEmptyBesideRestoredOne` and `testdata/bugs/recovery/partial-restore-of-listed-instances`.
