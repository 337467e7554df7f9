# A resolved timer charged a second time

- **Found by:** a model tester.
- **Symptom:** A timer of the backup had fired in the lost commits. After `resolve --state pending` without `--force`, its hook made the charge again.
- **Cause:** A resolved timer always counted as one that had not fired, whereas a resolved call does not.
- **Fix:** A timer that is due stays inherited, so the calls of its hook start in doubt. A timer that a resent run or a restored hook has set needs `--force`,
  like its calls, since its lost twin was due earlier.
- **Tests:** `TestHookOfResolvedTimerThatWasDueRepeatsNoCall`, and `testdata/bugs/recovery/resolved-timer-repeats-lost-call`.
