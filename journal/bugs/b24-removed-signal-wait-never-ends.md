# A run waited for a signal whose step was removed

- **Found by:** the model tester `workflows`.
- **Symptom:** After the deploy, the run stayed in its first attempt.
- **Cause:** A start woke only the runs in memory.
- **Fix:** The database records the executable of its evicted waits. Another one starts an attempt of each, at most 640 per second.
- **Cost:** Each deploy replays every run that waits for a signal. Before format 7, each start does.
- **Test:** `TestDeployThatRemovesSignalWaitWakesEvictedRuns`.
