# `drain` reported open runs that no listing showed

- **Found by:** the model tester `ledger`.
- **Symptom:** For over 8 s after the last call, it said `open runs: 3` while `calls list --runs` was empty.
- **Cause:** By the code, the count includes finished runs whose result is not acknowledged. The drain has to wait for those.
- **Fix:** The message says so. The delay was not reproduced or changed.
- **Cost:** None.
- **Test:** `TestDrainExplainsThatUnacknowledgedResultCountsAsOpenRun` fails without the fix.
