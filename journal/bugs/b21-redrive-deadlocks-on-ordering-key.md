# A re-drive and a compensation waited for each other

- **Found by:** the model tester `workflows`.
- **Symptom:** The re-drive held the ordering key behind which the call of `OnAbort` was queued.
- **Cause:** The wait of a takeover was no edge of the wait graph.
- **Fix:** It is an edge to the oldest open compensation, which overtakes the re-drive as a child overtakes its ancestor.
- **Cost:** Each such compensation takes up to a second longer. It needs format 7, since 0579392 would not remove its second ordering entry.
- **Test:** `TestCompensationsOvertakeRedriveThatHoldsTheirOrderingKey`.
