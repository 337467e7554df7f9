# A restart that corrects a clock step stops schedules and deadlines

- **Found by:** a model tester.
- **Symptom:** After a clock was a day ahead for 3 s and the process restarted with a correct one, no tick fired and no timeout ended for a day.
- **Cause:** A process without a reading added the stored offset to its wall clock, so the deadline clock went back by the step.
- **Fix:** The clock never continues before a stored time. If the stored offset would lead there, the last settled offset or 0 applies when it fits more closely, and otherwise that stored time.
- **Test:** `TestTicksContinueAfterRestartThatCorrectsTheClock`, `TestProcessWithoutReadingNeverContinuesBeforeReachedTime`, and `testdata/bugs/calls/corrected-clock-step-stops-schedule`.
- **Cost:** From format 9, one commit in 10 s also writes the metadata row.
