# The refusal of a re-driven child made its parent pay through a fallback

- **Found by:** the model tester `sagas`. It was a regression of 71ddb16c.
- **Symptom:** After one re-drive, a booking was done with a charge and an invoice.
- **Cause:** The re-drive of the child was refused, and the parent got `redrive_refused` as an ordinary error.
- **Fix:** The refusal of 71ddb16c is undone. [Other refusals](failed-compensation-selects-fallback.md) now fail the parent.
- **Cost:** [The bugs that it had fixed](redrive-releases-repeated-hold.md) are open again.
- **Test:** `testdata/bugs/cancels/refused-child-selects-fallback`.
