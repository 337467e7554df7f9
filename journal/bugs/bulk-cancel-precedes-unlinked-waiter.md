# A bulk cancel starts the fallback of a handler to which no record links the awaited call

- **Found by:** the author of 98629d60, from the code. The model tester `undoing` measured it during the upgrade from 0579392.
- **Symptom:** One command selects a handler and the call that it awaits. The call ends first, and the handler commits its fallback.
  During the upgrade, 54 to 81 of 120 handlers that waited for ordered calls did.
- **Cause:** Only the submitter of a call is stored, and only from database format 7 on. The command also drops that link
  [if it would start the call](bulk-cancel-starts-submitted-successor.md).
- **Fix:** The command [holds the runs](../bulk-cancel-holds.md) before it cancels any, so it needs no link. A selected handler that is past `DisableCancel` causes a refusal.
- **Test:** `TestHoldOfInterruptedCancelOutlastsFailover` and `testdata/bugs/cancels/bulk-cancel-precedes-unlinked-waiter`.
