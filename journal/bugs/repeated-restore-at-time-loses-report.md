# A repeated restore with `--at` printed no report

- **Found by:** a model tester.
- **Symptom:** The first command had started every instance and failed to write its report. The repetition exited with 2.
- **Cause:** The command could not tell its own repetition from a restore of a healthy service.
- **Fix:** From format 9, the database keeps the fence with which its recovery began, and that names the time. The repetition reads the reports, and is refused only if none has its time.
- **Cost:** A refused command now briefly stops the instances that were once recovered, as one without `--at` always did.
- **Tests:** `TestRepeatedRestoreInPlaceNeedsTheInstalledTime`, and the case.
