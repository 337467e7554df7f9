# C14 remained for a name that the type has twice

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** `cents` moved into an empty `deposit` arrived as 0, because `items` has `cents` too.
- **Cause:** The mark named no path.
- **Fix:** The sender lists the paths of such fields.
- **Cost:** 4 bytes for each.
- **Test:** `TestMoveOfARepeatedNameIsRefused`.
