# An instance that was added and removed prevented the restore of an earlier time

- **Found by:** a model tester.
- **Symptom:** `restore --at` a time before the instance was added exited with 4. The advised `--allow-earlier` also accepts earlier states of all other instances.
- **Cause:** A removed instance whose archive begins after the time was refused like a listed one.
- **Fix:** It is omitted and named in a notice, like a removed instance whose archive ends before the time. One whose earlier states the retention has deleted still fails.
- **Cost:** If a removed instance had commits before its first base copy, only the notice shows that a restore of that period lacks them.
- **Tests:** `TestRestoreOmitsInstanceThatWasAddedAndRemovedLater`, and the case.
