# C26: Rows moved while the operator selected them

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** New failures moved the rows, ticked ones left the selection on page 2, and the dialog named no call.
- **Cause:** Each refresh replaced the listing, and the selection counted only its visible rows.
- **Fix:** The listing pauses, and says so, while something is selected or the pointer is over selectable rows. The dialog lists the ids.
- **Cost:** A paused list is old. A call that was re-driven meanwhile is reported as such.
- **Test:** `TestSelectionKeepsItsRowsWhileOtherCallsFail`.
