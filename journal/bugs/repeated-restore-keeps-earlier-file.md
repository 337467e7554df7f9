# A repeated restore kept a file of an earlier state

- **Found by:** a model tester.
- **Symptom:** `restore --at T --allow-earlier --to` was interrupted while the archive lagged. The repetition kept the earlier file, and reported it as complete until T.
- **Cause:** Any file of the same options was kept, and described with the new plan.
- **Fix:** With `--allow-earlier`, no file is kept, as without `--at`.
- **Cost:** Such a repetition starts from the beginning.
- **Tests:** `TestRepeatedRestoreKeepsNoFileThatMayBeEarlier`, and the case.
