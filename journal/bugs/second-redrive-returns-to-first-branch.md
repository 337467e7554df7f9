# A second re-drive returned to the branch of the first run

- **Found by:** the model tester `replays`.
- **Symptom:** Both carriers charged before the suspension.
- **Cause:** A step that the same executable had once tried was exempt from the check of branches, although that only disproves a rename.
- **Fix:** Against a step with `MustReplay`, it is exempt only if it was tried after that step was saved.
- **Cost:** None.
- **Test:** `TestMinimalProgramsKeepOnePath/branch_of_an_earlier_run`.
