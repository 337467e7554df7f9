# `errors.As` for a type that wraps an error suspended a replay

- **Found by:** the model tester `replays`.
- **Symptom:** A handler that tested a type like `*url.Error` was suspended at its first retry.
- **Cause:** JSON cannot decode a field of type `error`.
- **Fix:** A replay gets a substitute in that field, and has to reach each effect that followed the error. Giving the first attempt the substitute too was
  rejected, since `==` would silently change its result. Seed 37 of the generated handlers then showed that a second re-drive forgot which steps lay on
  an error path, so the takeover stores that.
- **Cost:** One commit for such an `errors.As`. A replay that then runs its steps in another order is suspended.
- **Test:** `TestReplayRebuildsErrorThatWrapsAnother`, `TestReplayThatComparesWrappedErrorIsSuspendedBeforeAnotherBranch`.
