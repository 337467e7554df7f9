# A6: empty disks confirmed updates

**Found by** the model tester `known`. On empty disks, with the only peer down, `View` returned no rows and `Update` confirmed one that was gone once the real disks returned.

**Cause.** The mode `unconfirmed` held back only calls and queries.

**Fix.** After `Start`, `Update`, `View` and all lookups of calls wait for the confirmation. `Migrate` and the setup before `Start` do not: they run again on the real database.

**Tried first.** Letting an `Update` between `Open` and `Start` wait too. Programs create their tables there, so an ordered start deadlocked, as did most
tests of the root package. A program that serves clients before `Start` needed [a later fix](transactions-before-start-are-lost.md).

**Cost.** A new instance serves nobody until its peers have answered. Each operation loads two more atomic flags.

The script of A16 now declares the first start of its two new nodes, whose `Update` would otherwise wait for the partitioned services.

**Test.** `TestEmptyDatabaseServesNoClientWhilePeerIsSilent`.
