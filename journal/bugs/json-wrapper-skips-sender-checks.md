# A wrapper hid its content from the sender's checks

- **Found by:** the model tester `interfaces`, in the fixes of this release.
- **Symptom:** Inside an `optional[T]`, C5, C13 and a rename in a map delivered other values.
- **Cause:** The content counted as custom, and wrappers of maps and strings were not recognized.
- **Fix:** The content is checked like any value if its document equals the wrapper's.
- **Cost:** Two further encodings of a wrapper.
- **Test:** `TestWrapperHidesNoLossFromTheSender`.
