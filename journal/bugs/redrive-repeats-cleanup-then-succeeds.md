# A re-drive released its new reservation and succeeded

- **Found by:** the model tester `retries`.
- **Symptom:** A method with `OnAbort` reserved in a `Do`, and released outside a step after an error. Its re-drive reserved, released, charged and was done.
- **Cause:** Since 123614cd, a re-drive replayed the old error to check the branch after a repeated step, and so ran the cleanup.
- **Fix:** That check is omitted after a `Do` that `OnAbort` undoes, and if the error path makes a call outside steps.
- **Cost:** Such a re-drive [can change its branch](aborted-step-hides-changed-branch.md), as in 0579392. The check [remains after `OnCompensate`](redrive-releases-repeated-hold.md).
- **Test:** `TestRedriveAfterOnAbortEndsDespiteErrorPath`, case `one error`.
