# A pause used up an attempt of a step that never ran

- **Found by:** a model tester, with `control/pause-uses-up-attempt-of-limited-step`.
- **Symptom:** The context of a rate-limited `Do` ended while that waited for a permit during a pause. With `MaxAttempts: 1`, the call failed between two requests.
- **Cause:** The error of the context counted as a failure of the step.
- **Fix:** If the function has not started, a new attempt replaces this one without a failure: after a pause, and after a wait for the permit of any `Do` but the first of the attempt. The same holds for a child that was not made.
- **Not changed:** The first `Do` can miss its permit in every attempt, if the work before it outlasts the permit. That still counts, so that it shows in the status.
- **Test:** `TestStepThatTheKernelHasDelayedUsesUpNoAttempt`.
