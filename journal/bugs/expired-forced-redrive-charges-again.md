# A forced re-drive that never started was repeated from the start without `--force`

- **Found by:** the model tester `cancels`, from reading.
- **Symptom:** A forced re-drive expired behind its ordering key. A plain re-drive of it, such as one by filter, repeated the charge of the first run.
- **Cause:** A forced re-drive has no `Origin`, so it looked like a call that had never had an effect.
- **Fix:** For a call that leads to no steps, `DraftRedrive` follows `Redrives`. It needs `--force` if an earlier call had started, or is no longer stored.
- **Cost:** One lookup per call of such a chain. A short handler needs `--force` again too, and so does a chain that never started once its first call has expired.
- **Test:** `TestForcedRedriveThatNeverStartedNeedsForceAgain` fails without the fix.
