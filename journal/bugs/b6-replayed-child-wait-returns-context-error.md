# A wait that had succeeded failed in its replay

- **Found by:** the model tester `workflows`.
- **Symptom:** The deadline of the context had passed by the second attempt, so the fallback charged too.
- **Cause:** Reading the result was an operation of the writer, which refuses an ended context.
- **Fix:** A replayed `Child.Wait` or `Sleep` reads its outcome regardless of the context. So do a replayed `DisableCancel` and `ReportProgress`,
  which had the same defect.
- **Cost:** One more pass through the writer for a replayed wait that has not ended.
- **Test:** `TestCompletedOperationsIgnoreEndedContextInReplay`.
