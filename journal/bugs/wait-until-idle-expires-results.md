# WaitUntilIdle returned after the results had expired

- **Found by:** the model tester `single-copy`.
- **Symptom:** After a handler of 8 hours it returned 96 minutes late, and `Wait` got `expired`.
- **Cause:** The polling interval was a quarter of the time waited, without a bound.
- **Fix:** It is at most 10 virtual minutes.
- **Cost:** A wait of 30 virtual days polls 4,320 times.
- **Test:** `TestResultOutlastsWaitUntilIdle`.
