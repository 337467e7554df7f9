# A re-drive left the branch of an effect that lay between an error and its return

- **Found by:** the model tester `replays`.
- **Symptom:** A compensated hold returned another carrier in the re-drive, which then charged for both.
- **Cause:** A step between an error and its return got no `MustReplay`, since its records equal those of an alert that the re-drive rightly omits.
  That also held if a retry had since reached the step without the error.
- **Rejected:** Requiring every such step would suspend the re-drive of each handler with a compensated hold and an alert.
- **Fix:** The re-drive changes one thing at a time. If a hook may undo a step before such an effect, the failing run keeps the error. The re-drive repeats
  the undone step, gets the error again, and is suspended unless it reaches the effect. When it returns the error, a new attempt retries the operation.
  An attempt that reaches such an effect without the error sets `IsOnReplayedPath` in its step.
- **Limit:** The fix is [undone for steps that `OnAbort` undoes](aborted-step-hides-changed-branch.md).
- **Cost:** One flag in format 7, and one commit for each such step. Such a re-drive takes one more attempt, which runs the error path again, including
  its code outside steps. The replayed error has the limits of `errors.As` in `docs/deploys.md`. A run that failed before format 7 has no `MustReplay`.
- **Test:** The three `TestMinimalProgramsKeepOnePath/collected` cases fail without the fix. The property test generates these handlers.
