# An unreadable removed instance prevented the restore of later times

- **Found by:** a model tester.
- **Symptom:** After an instance was removed and the first `KeyFile` was deployed, `restore --at` a later time exited with 5 until the retention had deleted that instance.
- **Cause:** A removed instance was omitted only if its plan failed with `ErrAfterEnd`, and a plan first reads the manifest, which was not encrypted. A damaged manifest had the same effect.
- **Fix:** If the plan cannot read the objects, the times in their names and in the marks decide. The instance is omitted and named if all precede `--at`. Otherwise the restore still fails.
- **Tests:** `TestRestoreOmitsUnreadableRemovedInstanceOnlyAfterItsEnd`, and the case.
