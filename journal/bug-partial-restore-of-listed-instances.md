# Listed instances of the only service confirm each other beside a restored one (open)

**Found by** a search for variants of [the same bug with `instances`](bug-partial-restore-confirms-empty-siblings.md). Six listed instances lost every disk, one backup was restored, and another instance answered from an empty database.

**Cause.** Without another service, three siblings confirm a new database. From five instances on, all three can be just as new.

**Not attempted.** The other fix does not apply: such a service has no single formation, and new instances join it at any time. Waiting for every sibling
[stops a service whose last node has yet to start](bug-a5-empty-instances-confirm-each-other.md), and needs a channel for each pair.

**Test.** `testdata/bugs/remaining/partial-restore-of-listed-instances`, which is expected to fail.
