# A bulk cancel starts the fallback of a handler to which no record links the awaited call (open)

- **Found by:** the author of 98629d60, from the code. The model tester `undoing` measured it during the upgrade from 0579392.
- **Symptom:** One command selects a handler and the call that it awaits. The call ends first, and the handler commits its fallback.
  During the upgrade, 54 to 81 of 120 handlers that waited for ordered calls did.
- **Cause:** Only the submitter of a call is stored, and only from database format 7 on. The command also drops that link
  [if it would start the call](bulk-cancel-starts-submitted-successor.md).
- **Not attempted:** Linking calls by the waits in the callee's memory. That needs several parents per call and a check for cycles, and 0579392 reports no waits.
- **Test:** `testdata/bugs/remaining/bulk-cancel-precedes-unlinked-waiter` is expected to fail.
