# A re-drive can leave the branch of an effect that lies between an error and its return (open)

- **Found by:** the model tester `replays`.
- **Symptom:** A re-drive charges on a second branch. It happens when the handler has an effect between an error and its return, and a compensated
  child then gives another result. Return an error before further effects.
- **Cause:** A step between an error and its return gets no `MustReplay`, since its records equal those of an alert that the re-drive rightly omits.
- **Fix:** Open. See [bug-b29-admitted-faults.md](bug-b29-admitted-faults.md).
- **Test:** `testdata/bugs/replays/collected-error-hides-changed-branch`, which is expected to fail.
