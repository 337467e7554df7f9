# A result that could not be encoded selected a fallback

- **Found by:** a model tester.
- **Symptom:** The function of a `Do` charged and succeeded. The handler got a permanent error for its result, and paid again.
- **Cause:** The kernel marked an encoding or size error as permanent, which says that the work has not happened.
- **Fix:** The run is suspended until a deploy or a cancel.
- **Test:** `TestResultThatCannotBeSavedSuspendsRun`.
