# C25: A double click selected the calls of another code

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** A double click on "Select N with CODE" re-drove a call that nobody chose.
- **Cause:** The buttons were right-aligned, so the new "Re-drive" button moved the others under the pointer.
- **Fix:** They have a left-aligned row of their own. The second click of a double click could also hit the confirmation that the first had opened,
  and is ignored there.
- **Cost:** None.
- **Test:** `TestDoubleClickSelectsOnlyTheCallsOfOneCode`, `TestSecondClickOfADoubleClickConfirmsNothing`.
