# Done refunds that `OnAbort` submitted evicted a failed one

- **Found by:** a maintainer, while fixing [the case of all refunds with keys](done-refunds-evict-failed-refund.md).
- **Symptom:** An instance deleted its only failed refund, after done refunds of failed runs at other instances had filled `FailureRetentionBytes`.
- **Cause:** Re-drives look those refunds up, so they shared the log of failures, which evicts its oldest entry.
- **Rejected:** Evicting done refunds first. Once failures fill the log, each would be evicted at once, and the re-drives that look it up would be refused.
- **Fix:** They have a second log in the same table, with the offsets from 2^61. Each log is bounded by `FailureRetentionBytes`. Only format 7 has such calls.
- **Cost:** The retained records can take twice `FailureRetentionBytes`.
- **Test:** `TestDoneCompensationsHaveSeparateSizeLimit` and `testdata/bugs/cancels/submitted-refunds-evict-failed-refund` fail without the fix.
