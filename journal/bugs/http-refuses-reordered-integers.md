# HTTP took sorted ids for rounded ones

- **Found by:** the model tester `regressions`, in the fixes of this release.
- **Symptom:** 400 for `[20000002, 20000001]` if the unmarshaler sorts.
- **Cause:** Numbers were compared by position.
- **Fix:** A number that the result has anywhere is exact.
- **Cost:** One more scan of such a value.
- **Test:** `TestReorderedNumbersAreNotTakenForRounded`.
