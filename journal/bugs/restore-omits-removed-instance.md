# A restore of an earlier time omitted a removed instance

- **Found by:** a model tester.
- **Symptom:** `restore --at --merge` exited with 0 without the rows of an instance that was removed after that time.
- **Cause:** The instances came from the latest mark.
- **Fix:** With `--at`, each other instance in the archive is restored too. One whose archive ends before the time is named in a notice, since nothing proves when it was removed.
- **Tests:** `TestRestoreOfATimeSelectsAnInstanceThatTheMarksNoLongerList`, and the case.
