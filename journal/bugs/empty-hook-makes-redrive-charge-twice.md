# An empty hook made a re-drive charge twice

- **Found by:** the model tester `replays`.
- **Symptom:** A release removed `OnCompensate` as advised, by leaving it empty, and the re-drive repeated the charge.
- **Cause:** Every hook that committed counted as an undo.
- **Fix:** The hook returns `ErrEffectKept`, which the error of a missing hook names. Inferring that from a hook without writes was rejected: a hook
  also writes nothing if the hold has already expired.
- **Cost:** One exported error.
- **Test:** `TestRedriveRepeatsNoEffectThatHookHasKept`.
