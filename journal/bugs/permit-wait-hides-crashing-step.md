# A wait for a permit hid a step that kills the process

- **Found by:** a model tester, with `control/permit-wait-hides-crashing-step`.
- **Symptom:** A rate-limited handler outlasted its permit before a `Do` that killed the process. The nodes crashed for ever, and the call stayed open.
- **Cause:** The wait for the next permit counted as progress, which cleared the crash counts. Unlike a durable wait, it recurs in every attempt.
- **Fix:** That wait clears only the crash marker, and the attempt gets a new marker when it continues. It also keeps the last error, so a failing step stays reported as suspended.
- **Not changed:** A short handler can keep a marker while it waits for a permit, so that an unrelated kill counts against it. The quiet period of the detector then clears the count.
- **Test:** `TestCrashingStepIsFoundBehindWaitForPermit`.
