# A declared alert caused a refusal after a deadline

- **Found by:** the model tester `sagas`. It was a regression of 71ddb16c.
- **Symptom:** The refusal advised a `DeclareRemovedStep` that was deployed already.
- **Cause:** Only a final attempt stored the declaration, and a run that its deadline cancels has none.
- **Fix:** The refusal of 71ddb16c is undone.
- **Cost:** [The bugs that it had fixed](redrive-releases-repeated-hold.md) are open again.
- **Test:** `testdata/bugs/cancels/declared-alert-is-refused-after-deadline`.
