# A sleep ended early in the second re-drive

- **Found by:** the model tester `workflows`.
- **Symptom:** A sleep until a fixed time ended 8 s early.
- **Cause:** The resumed sleep was saved with its first start and its new, shorter duration.
- **Fix:** It keeps the saved duration.
- **Cost:** None.
- **Test:** `TestSleepKeepsItsEndAcrossRedrives`.
