# A re-drive read a compensated child by a saved id, and booked with the released hold

- **Found by:** the model tester `cancels`.
- **Symptom:** The handler took the id from a `Do`, and was not suspended.
- **Cause:** The check followed `RedrivenAs`, which a done child does not get.
- **Fix:** It also suspends for a compensated child of a run that this one continues, whether or not the child was called again.
- **Cost:** One query when a re-drive uses the id of a compensated call.
- **Test:** `TestRedriveThatUsesSavedIDOfCompensatedChildIsSuspended` fails without the fix.
