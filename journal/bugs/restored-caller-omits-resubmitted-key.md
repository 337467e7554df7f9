# A call repeated its children after both sides were restored

**Found by** the model tester `procedures`. `resolve --state pending` charged twice.

**Cause.** A call that was unbound in the backup got no `callkernel-resubmitted`, on the assumption that its callee would have listed a run.

**Fix.** The recovery marks calls to a service with an unaccounted period or a retired instance, and those get the key.

**Cost.** One more stored value of a call's risk.

**Test.** `TestResubmittedCallRepeatsNoCallOfItsHandler`.
