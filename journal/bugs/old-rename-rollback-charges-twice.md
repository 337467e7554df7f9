# The upgrade charged again if it also undid the rename of a step

- **Found by:** the model tester `ledger`, from reading.
- **Symptom:** Under 0579392 a `Do` failed, was renamed, and charged. The upgraded release had the first name, and charged too.
- **Cause:** No `Do` of 0579392 has a `Build`, so the error and the result seemed to be of one executable.
- **Fix:** They count as such only if one process saved both, or the error is the later one. The run is otherwise suspended.
- **Cost:** None for an unchanged handler, since 0579392 saves an error again whenever the handler returns it.
- **Limit:** The order comes from the clock, because `Epoch` is random and `Attempt` starts again in a re-drive. The `ErrorStep` of a takeover has no time, and is not checked.
- **Test:** `TestRenameIsSuspectedAmongStepsWithoutBuild` and `testdata/bugs/upgrades/old-rename-rollback-charges-twice` fail without the fix.
