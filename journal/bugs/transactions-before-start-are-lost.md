# Transactions before `Start` committed on an unconfirmed database

**Found by** the model tester `remaining`. A program used `View` and `Update` between `Open` and `Start` on an empty volume. The first found no rows, and the second was later missing.

**Cause.** Everything before `Start` counted as setup. Letting all of it wait had [deadlocked an ordered start](a6-empty-disks-confirm-updates.md), since programs create their tables with `Update`.

**Fix.** Under `Open`, `View` and lookups always wait. An `Update` before `Start` runs, and commits at once if it had only schema statements and made no call. Any other is rolled back, waits for the
confirmation, and runs again. `NodeConfig.Setup` stays exempt, since no client gets its kernel.

**Cost.** A program that inserts initial rows with `Update` before `Start` now waits there for its peers, and should use `Migrate`. The test workload does.

**Tests.** `TestEmptyDatabaseAcceptsOnlySchemaChangesBeforeStart`, seen failing without the fix, and `TestIsSchemaQuery`.
