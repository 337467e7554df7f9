# A5: empty instances confirmed each other

**Found by** the model tester `known`. Three nodes with six instances started on empty disks while the only other service was down. All
instances became active, and an idempotency key ran twice.

**Cause.** Any one witness or substitute confirmed a new database, also a sibling that was just as new.

**Fix.** A new database waits for its confirmers: three of the first four instances of every other service in its ranking, or of its own service if there is
no other. They store its incarnation, and an empty successor asks the same ones. The search for substitutes is gone. `callkernel init SERVICE --force`
and `ForceInitService` override silence, only while they run, so the override cannot apply to a later loss.

**Tried first.** Waiting for three siblings as well. A listed node that has not started yet then stops its whole service, which broke the testbed's
fault `add`, as did waiting for exactly the first three of a service. Siblings that are witnesses are still asked for objections.

**Cost.** A new instance waits while a confirmer of a small service is down, and has up to four channels with each other service. Asking every instance would need
a channel for each pair. So an empty database still passes if none of its confirmers has met its predecessor, as when their whole service was added later.

**Tests.** `TestNewDatabaseWaitsForConfirmersOfEveryService`, `TestNewInstanceWaitsForServiceThatHasNotStarted`, `TestForcedInitConfirmsListedNodesWhilePeerIsSilent`.
