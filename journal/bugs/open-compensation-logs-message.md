# The caller logged the error message of an open compensation

- **Found by:** the model tester `cancels`.
- **Symptom:** The warning `a compensation is still open after an error` had the handler's text, which can quote a payload.
- **Cause:** Only the record of a failed compensation had been reduced to the code.
- **Fix:** It has only the code. The process of the handler still logs that handler's own error.
- **Cost:** The message needs `calls show`.
- **Test:** `TestCallerLogsOnlyErrorCodeOfOpenCompensation`.
