# C21: FRI-MON/2 also fired on Monday

- **Found by:** the model tester `reports`.
- **Symptom:** A weekday range that wraps and has a step selected the wrong days after Sunday.
- **Cause:** The cron library steps through both 7 and 0. Its latest version has the fault.
- **Fix:** Such a range is rewritten as a list before it is parsed. The stored fingerprint keeps the original text.
- **Cost:** None.
- **Test:** `TestStepInAWrappingWeekdayRangeCountsSundayOnce`.
