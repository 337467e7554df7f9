# Nested queries deadlocked the Views of both instances

**Found by** the model tester `clients`. Script: `testdata/bugs/sql/nested-queries-deadlock`.

**Symptom.** With 600 clients of a query whose handler runs another query, about 90% timed out, and an empty `View` waited 5 s.

**Cause.** The owner served the inner query like an outer one. Outer handlers held all 64 snapshots, or all admission slots of their kind, and waited for inner queries in the same queue.

**Fix.** A query that is sent from a `View` or a handler carries its depth. Each depth up to 8 has its own snapshot queue and admission. Deeper queries share
the last one, which bounds the snapshots of an endless recursion.

**Rejected.** Refusing `Query.Run` in a `View` breaks working programs. Sending the existing snapshot depth would let remote queries pass the pause for a
checkpoint, so that the WAL could grow without limit.

**Cost.** The limits on snapshots and response memory apply to each depth. A 0579392 node neither sends nor reads the depth. A handler that does not pass its
context on restarts the count.

**Test.** `TestNestedQueriesAreAnsweredWhileOuterOnesHoldEverySlot` fails without the fix. The script had 163 successes and 1,132 timeouts before, and 12,827 and none after.
