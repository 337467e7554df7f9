# A refused re-drive dropped its signals

- **Found by:** the model tester `sagas`. It was a regression of 71ddb16c.
- **Symptom:** A re-drive accepted a signal, and was refused. The next one waited for that signal without an error.
- **Cause:** A takeover copies only the signals of the run that has the steps, and the refusal had become routine.
- **Fix:** The refusal of 71ddb16c is undone. [Other refusals](signal-to-refused-redrive-is-lost.md) needed another fix.
- **Cost:** [The bugs that it had fixed](redrive-releases-repeated-hold.md) are open again.
- **Test:** `testdata/bugs/redrive/refused-redrive-drops-signal`.
