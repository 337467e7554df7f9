# A re-drive reordered signals

- **Found by:** the model tester `workflows`.
- **Symptom:** A wait that had timed out took the second signal, before the next wait replayed the first.
- **Cause:** Only a standing effect kept a timeout.
- **Fix:** A consumed signal keeps the outcome of each earlier `Select` too. Returning signals to the queue was rejected, since another branch could
  take an approval for a different question.
- **Cost:** None.
- **Test:** `TestRedriveKeepsTimeoutThatPrecedesSignal`.
