# `callkernel status` missed failed refunds beside many open compensations

- **Found by:** the model tester `cancels`.
- **Symptom:** With 20,000 delayed refunds it reported 22 of 40 failed ones.
- **Cause:** It read only the first 10,000 entries of the index, which is ordered by a hash.
- **Fix:** It reads all of them. A second index was rejected, because a node of 0579392 would not maintain it during an upgrade.
- **Cost:** Each summary makes one lookup per open compensation, outside the writer.
- **Test:** `TestStatusReportsFailedCompensationBehindManyOpenOnes` fails without the fix.
