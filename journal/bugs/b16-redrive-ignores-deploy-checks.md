# A re-drive skipped the checks of a deploy

- **Found by:** the model tester `workflows`.
- **Symptom:** `Predates` was false, and a renamed child that had charged and failed ran afresh.
- **Cause:** The empty error step that replaces a failed child did not count as a saved step.
- **Fix:** It keeps the executable of that child and counts for `Predates`. It stops a new effect if one may stand below the child.
- **Cost:** Such a re-drive is suspended until the change is declared.
- **Test:** `TestRedriveAfterDeployKnowsFailedChild`.
