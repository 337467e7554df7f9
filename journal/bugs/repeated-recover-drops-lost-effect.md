# A repeated `recover` dropped a lost effect

**Found by** the model tester `restores`, and repeated on real processes. After the instance's own `Retention`, the report was empty and the command exited with 0, although the caller still listed the call.

**Cause.** A received call without a record counted as finished with its effect. GC had deleted the record of its abandoned run.

**Fix.** The recovery removes abandoned runs from the received sequences of their retired channel, which accepts no message anyway. That also replaces their separate count in `unaccounted`.

**Cost.** Up to one stored range for each abandoned run. A recovery by 0579392 has not removed them, so finish its repetitions before the upgrade.

**Tests.** `TestRepeatedRecoveryListsLostEffectAfterCollectionOfItsAbandonedRun`, seen failing without the fix, and `TestSequenceSetWithoutEqualsSetOfRemainingElements`.
