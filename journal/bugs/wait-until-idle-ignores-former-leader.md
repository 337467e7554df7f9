# `WaitUntilIdle` returned while an attempt did outside work

- **Found by:** the model tester `clients`, in 1 of 65 seeds.
- **Symptom:** A test's assertions ran before the late outside effect of an attempt on a former leader.
- **Cause:** The wait read only the statistics of running kernels, which do not count the attempts of a stopped one.
- **Fix:** It also waits for each `SleepContext` in the process of an instance or node.
- **Cost:** A handler that ignores its context and sleeps for ever on a former leader now fails the test.
- **Test:** `TestWaitUntilIdleWaitsForTheAttemptOfAFormerLeader`, seen failing without the fix.
