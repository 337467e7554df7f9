# A declared rename repeated a step after a rollback

- **Found by:** the model tester `workflows`.
- **Symptom:** A step that the old release had completed ran again, or waited again for its signal.
- **Cause:** The search ended at the newest name with any record, even an empty error.
- **Fix:** A completed step under any of the names comes first.
- **Cost:** None.
- **Test:** `TestDeclaredRenameFindsStepThatRollbackCompleted`.
