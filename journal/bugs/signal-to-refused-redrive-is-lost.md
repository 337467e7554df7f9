# A refused re-drive dropped the signals that it had accepted

- **Found by:** a maintainer, from [the find of the model tester `sagas`](refused-redrive-drops-signal.md).
- **Symptom:** A re-drive accepted a signal while it waited for a compensation, and was refused because that failed. The next one waited for the signal without an error.
- **Cause:** A takeover copies only the signals of the run that has the steps, and the caller deleted its copies when the call finished.
- **Rejected:** Appending them to those of the failed run at the callee. A parent sends a child's signals again itself, and a re-drive can expire before it reaches its callee.
- **Fix:** The final status already names the first signal that the callee drops. The caller of a failed re-drive keeps the signals from there, and the next
  re-drive sends them first, unless it is forced. They count towards `FailureRetentionBytes`.
  The same list now serves children, whose parent saved only the first 256 lost signals. That change has no test of its own.
- **Cost:** The transaction of a re-drive copies those signals.
- **Limit:** It needs format 7. A call that continues no steps still drops the signals that had not reached its run, since programs were told to send those again.
- **Test:** `TestNextRedriveGetsSignalsOfRefusedRedrive` and `testdata/bugs/redrive/signal-to-refused-redrive-is-lost` fail without the fix.
