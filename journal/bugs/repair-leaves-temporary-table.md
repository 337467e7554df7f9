# A TEMP table of a repair took the rows of later calls

**Found by** two model testers (`archive/repair-leaves-temporary-table` and `cli/repair-temp-table-hides-table`).

**Symptom.** A repair script staged rows in a `TEMP` table with the name of the service's table. Later calls were done, but their rows were in no replica, and gone after a restart.

**Cause.** Scripts, migrations and updates share the writer's connection, and nothing removed their `TEMP` objects from it.

**Fix.** Each function that keeps its changes ends by dropping all `TEMP` tables and views. One that leaves a `TEMP` trigger on a permanent table fails with `statement_denied`: a service that has created
such a trigger in `Setup` would otherwise lose its effect without an error. Denying `TEMP` altogether would have refused correct migration scripts.

**Test.** `TestTemporaryObjectsEndWithTheirFunction` and `TestFunctionCannotLeaveTemporaryTrigger`, each for `Update`, `Migrate` and a repair.
