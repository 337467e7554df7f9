# A schedule that regains EveryInstance fires old ticks again

- **Found by:** a model tester.
- **Symptom:** After a release without `EveryInstance` and its rollback, each instance other than the owner fired the ticks of that release, which the owner had already fired.
- **Cause:** The cursor of a schedule that was declared, but fired elsewhere, neither advanced nor was marked as undeclared.
- **Fix:** `pruneSchedules` marks it. It goes by the owner in the directory, so an owner that lacks its shard keeps its cursors.
- **Test:** `TestScheduleThatRegainsEveryInstanceRepeatsNoTick`, and `testdata/bugs/calls/every-instance-schedule-fires-old-ticks`.
