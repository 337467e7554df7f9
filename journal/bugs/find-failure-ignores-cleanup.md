# FindFailure missed failures in t.Cleanup

- **Found by:** the model tester `single-copy`.
- **Symptom:** A mock that checks its expectations in `t.Cleanup` failed in every seed, and `found` was false.
- **Cause:** The recorder passed `Cleanup` to the outer test.
- **Fix:** It runs the functions at the end of each seed.
- **Cost:** None.
- **Test:** `TestFindFailureIncludesCleanupFunctions`.
