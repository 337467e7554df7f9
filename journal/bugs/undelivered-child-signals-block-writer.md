# Undelivered signals of many children blocked the writer

- **Found by:** a model tester, with `overload/undelivered-child-signals-block-writer`.
- **Symptom:** A run with 4,000 signalled children at a stopped service reached its deadline, and its instance committed nothing for 32 to 37 s.
- **Cause:** For each child, `saveLostSignals` read all steps of the parent, only to see whether one exists.
- **Fix:** `Storage.HasSteps` reads one index entry. `loadFirstOrderedSibling`, which listed all children for each trace, now skips through both of its indexes.
- **Test:** The case, and `TestHasStepsDecodesNoStep`.
