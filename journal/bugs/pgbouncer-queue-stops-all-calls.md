# The queue of PgBouncer stopped all relayed calls

**Found by** a model tester. This was a regression from [the gate for cancels](cancel-before-start-still-charges.md).

**Symptom.** While each statement waited 3 s for a server, no relayed call was sent.

**Cause.** A check for cancels was valid for about 2 s from its request, so each had expired when it arrived.

**Fix.** One slow check is repeated at once, since the process may have been paused. A second one in a row counts from its answer.

**Cost.** A call can then overtake a cancel that is older than 2 s by the duration of that statement.

**Test.** `TestOnlyRepeatedSlowCheckOpensGate`.
