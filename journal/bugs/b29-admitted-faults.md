# B29: a refund that had failed for good was only logged

- **Found by:** the documents, which admitted it. They also admitted [outside kills](outside-kills-fail-healthy-call.md) and
  [early ticks](wrong-clock-fires-all-ticks-early.md).
- **Symptom:** `callkernel status` exited with 0 although a charge would never be refunded. The log record had the error's message, which can quote a payload.
- **Cause:** Only open compensations were counted.
- **Fix:** `status` reports each stored failed call of a compensating hook until it has a re-drive, or a cancel that accepts the failure. The record has only the code.
- **Cost:** `callkernel cancel ID` now records its request on any failed call, as `Tx.Cancel` does, so its re-drive needs `--force`. A summary reads up to 10,000 entries of the index of compensations.
- **Test:** `TestStatusReportsFailedCompensationUntilItIsCancelled` fails without the fix.
