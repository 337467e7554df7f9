# C6: `Submit` in a transaction function was not refused

**Found by** the model tester `connectors`.

**Symptom.** Failed bookings were charged, and the writers of three instances waited for each other.

**Cause.** The guard looked only at the writer of the target instance.

**Fix.** `Submit`, `Cancel`, signals, waits and queries at a node refuse a transaction function of any instance. So do `Update` and `Migrate` of another kernel, which had the same mistake.

**Cost.** One walk of the stack per such operation, which a busy writer already caused.

**Test.** `TestTransactionFunctionCannotUseOtherInstances`.
