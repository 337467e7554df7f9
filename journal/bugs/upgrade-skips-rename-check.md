# A rename was not noticed among steps of format 6

- **Found by:** the model tester `replays`.
- **Symptom:** After an aborted upgrade, both names of a step charged.
- **Cause:** Two sequence numbers of 0 counted as an order.
- **Fix:** They prove nothing.
- **Cost:** Such a run is suspended until the rename is declared.
- **Test:** `TestRenameIsSuspectedAmongStepsWithoutSequence`.
