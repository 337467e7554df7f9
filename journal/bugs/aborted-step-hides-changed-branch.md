# A re-drive after `OnAbort` leaves the branch of a charge that followed an error

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** A repeated `Do` returns another carrier, and the re-drive charges for both. The same holds after `OnCompensate` if a call outside steps followed the error.
- **Cause:** The first charge lies between an error and its return, like a notification that the re-drive rightly omits.
- **Failed attempt:** 123614cd replayed the error to check the branch. That [ran the cleanup again](redrive-repeats-cleanup-then-succeeds.md) and is undone for these handlers.
- **Earlier decision:** The failed run equals that of a handler which releases its reservation and notifies. A replay of the error breaks that handler, and a suspension
  breaks each one that notifies; 0579392 documents both. [The handlers and the three rules that were tried](redrive-releases-repeated-hold.md) are those of the opposite case.
- **Second failed attempt:** 71ddb16c refused the first re-drive. That caused two other double payments, and [is undone](redrive-releases-repeated-hold.md).
- **Fix:** The rule of [the re-drive of a prefix](../redrive-prefix.md). The charge stands after the undone `Do`, so the re-drive is refused.
