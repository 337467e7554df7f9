# A replay moved the progress back

- **Found by:** the model testers `workflows` and `history`.
- **Symptom:** The texts between waits for children appeared again.
- **Cause:** Reports are ordered by the number of completed steps, and a wait was none.
- **Fix:** The first completed wait for each child counts.
- **Cost:** A run whose latest report 0579392 stored can still repeat texts in its first replay.
- **Test:** `TestReplayKeepsProgressBetweenChildWaits`.
