# B10: a repeated bulk cancel stopped the refunds

**Found by** the model tester `operator`.

**Symptom.** The repetition of `cancel FILTER --yes` matched the compensations that the first one had caused.

**Cause.** The filter selected every open call.

**Fix.** It skips compensations and prints their number. Only an id cancels one.

**Cost.** None.

**Test.** `TestOnlyItsIDCancelsCompensation`.
