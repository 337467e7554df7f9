# A delayed call takes effect long after its timeout

- **Found by:** a model tester.
- **Symptom:** A call with a start in 2 s and a timeout of 1 s was done 7 s after that deadline, because its caller was down for 10 s.
- **Cause:** `startTimeout` counted from the release of the call, and the manual from its start time.
- **Fix:** `startTimeoutAfterDelay` counts from the start time, also for stored calls. Only a queued tick counts from its release. A wall clock that jumps past a `WithStartTime` takes nothing from the timeout.
- **Test:** `TestTimeoutCountsFromStartTimeThroughDowntime`, and `testdata/bugs/calls/delayed-call-outlives-timeout`.
- **Cost:** An outage across the start time and the timeout now cancels the call.
