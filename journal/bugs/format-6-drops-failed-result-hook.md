# Under format 6, a child's failed `OnResult` was dropped by a release without the hook

- **Found by:** the model tester `cancels`, from reading.
- **Symptom:** The call waited for the hook once, and the next retry completed it.
- **Cause:** `mayHaveOnlyHookMarker` took any `unknown_method` error for a wait that the marker had caused in 0579392, including this release's own.
- **Fix:** It requires the text of that release.
- **Cost:** None.
- **Limit:** A 0579392 leader without the hook replaces the error by that text, after which the record equals that of the marker.
- **Test:** `TestChildOfFormat6KeepsWaitingForFailedResultHook` fails without the fix.
