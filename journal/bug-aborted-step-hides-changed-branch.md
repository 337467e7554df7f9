# A re-drive after `OnAbort` left the branch of a charge that followed an error

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** A repeated `Do` returned another carrier, and the re-drive charged for both. The same held after `OnCompensate` if a call outside steps followed the error.
- **Cause:** The first charge lies between an error and its return, like a notification that the re-drive rightly omits.
- **Failed attempt:** 123614cd replayed the error to check the branch. That [ran the cleanup again](bug-redrive-repeats-cleanup-then-succeeds.md).
- **Fix and cost:** Those of [the opposite case](bug-redrive-releases-repeated-hold.md): the first re-drive is refused, and the next one has to reach the charge.
- **Test:** `TestRedriveIsRefusedOnceIfErrorPathFollowsUndoneStep`. `testdata/bugs/retries/aborted-step-hides-changed-branch` is the case.
