# A repeated `callkernel redrive` overrode a refusal

- **Found by:** the model tester `sagas`. It was a regression of 71ddb16c.
- **Symptom:** The second run of one command by filter charged a booking that had paid by its fallback.
- **Cause:** Any re-drive of the refused call counted as the operator's consent.
- **Fix:** The refusal of 71ddb16c is undone.
- **Cost:** [The bugs that it had fixed](redrive-releases-repeated-hold.md) are open again.
- **Test:** `testdata/bugs/redrive/repeated-redrive-overrides-refusal`.
