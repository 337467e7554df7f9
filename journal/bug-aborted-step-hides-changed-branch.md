# A re-drive after `OnAbort` leaves the branch of a charge that followed an error (open)

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** A repeated `Do` returns another carrier, and the re-drive charges for both. The same holds after `OnCompensate` if a call outside steps followed the error.
- **Cause:** The first charge lies between an error and its return, like a notification that the re-drive rightly omits.
- **Failed attempt:** 123614cd replayed the error to check the branch. That [ran the cleanup again](bug-redrive-repeats-cleanup-then-succeeds.md) and is undone for these handlers.
