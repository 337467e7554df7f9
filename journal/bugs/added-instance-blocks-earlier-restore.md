# An added instance prevented the restore of an earlier time

- **Found by:** a model tester.
- **Symptom:** `restore --at` exited with 4, also with `--allow-earlier`.
- **Cause:** The instances came from the latest mark, and the new one had no state of that time.
- **Fix:** `--allow-earlier` omits an instance whose first history begins after the time, and names it. Without that option the error names both ways forward, since an instance can have had commits
  before its first base copy. An instance whose earlier states the retention has deleted still fails.
- **Tests:** the case.
