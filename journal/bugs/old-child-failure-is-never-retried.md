# After a refusal for format 6, each re-drive replayed the failure of a child

- **Found by:** a maintainer, while following the advice of the refusal in [another case](failed-compensation-selects-fallback.md).
- **Symptom:** The handler returned the child's error after an undone hold, and no further re-drive repeated that child.
- **Cause:** The refusal saves the `FailureStep` without a `Sequence`. Such a step stores no `IsDeferred`, so the retry was lost.
- **Fix:** The handler's wait saves such a step again.
- **Cost:** One commit.
- **Test:** `TestFailureStepWithoutSequenceIsSavedAgain`. `testdata/bugs/upgrades/upgrade-refusal-selects-fallback` fails without the fix.
