# A re-drive repeated a child that the handler had given up

- **Found by:** the model tester `replays`.
- **Symptom:** A child and its fallback both charged, if the child had been cancelled, had lost a `Select`, or was polled with `GetStatus`.
- **Cause:** Only an error of `Child.Wait` counted as a decision.
- **Fix:** A child that an effect may have replaced is deferred: the re-drive replays its end, and repeats it only when the handler depends on it.
  Keeping every such failure was rejected, since a fan-out that returns its first error would need one re-drive per failed child. Exempting children of
  one method was rejected as a guess. For a polled child, wall times still order its end and the effect.
- **Cost:** One more attempt for each wait on a deferred child, so those run in turn. One commit when a child first loses a wait. Format 7.
- **Test:** `TestMinimalProgramsKeepOnePath/polled_child` and its siblings, `TestRedriveRepeatsDeferredChildOnlyIfHandlerWaitsForIt`.
