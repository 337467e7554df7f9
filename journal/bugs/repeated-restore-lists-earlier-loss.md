# A repeated restore listed the effects of an earlier loss

- **Found by:** a model tester.
- **Symptom:** The repetition after the loss of one instance also told the operator to enter the effects that another had lost earlier.
- **Cause:** It recovers all running instances again, and each repeats the report of its own latest loss.
- **Fix:** An instance's loss is an earlier one if its finished recovery had read an incarnation of a sibling that has been replaced since. Its findings go to `earlier_calls`, unless their peer
  is read for the first time. Such an instance no longer hides the `unaccounted` periods that others have with it. See [the options](../recovery.md#which-loss-is-the-latest).
- **Tests:** `TestRepeatedRestoreInPlaceListsEarlierLossApart`, and the case.
