# The timeline of a re-drive showed an undone step as failed

- **Found by:** the model tester `cancels`.
- **Symptom:** A step that a hook had undone read "failed: the handler returned this step's error".
- **Cause:** A takeover marks a step that runs again with the same empty error step as a retry does.
- **Fix:** Such a step, which no attempt has saved, is shown as `repeated`.
- **Cost:** None.
- **Test:** `TestTimelineOfRedriveShowsCompensatedChildAsRepeated` fails without the fix.
