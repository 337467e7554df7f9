# A corrected clock step of under a minute dropped ticks

- **Found by:** the model tester `single-copy`.
- **Symptom:** After a step of +50 s and its correction, a schedule with a seconds field fired nothing for 50 s.
- **Cause:** Gaps shorter than `MaxLateness` were neither recorded nor resumed.
- **Fix:** Every gap is. A short one never displaces a long one from the four that are stored.
- **Cost:** None.
- **Test:** `TestTicksContinueAfterTheCorrectionOfAForwardStep`.
