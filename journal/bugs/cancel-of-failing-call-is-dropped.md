# The cancel of a failing call was dropped

**Found by** a model tester.

**Symptom.** About one in 3,000 cancels that raced a failure was lost, and a later re-drive charged.

**Cause.** The relay read `call_id` before the delivery wrote it, and the kernel's mapping after the delivery had deleted it.

**Fix.** Without a `call_id`, one snapshot of the kernel provides the mapping, or else the call with that label.

**Cost.** One `View` for a batch with such a cancel.

**Test.** `TestCancelFindsCallWhoseResultWasDeliveredMeanwhile`.
