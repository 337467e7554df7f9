# A resubmitted handler repeated its calls

**Found by** the model tester `procedures`. A call that was sent again after a restore charged twice through `Method.Call`.

**Cause.** Only children of a resubmitted run started in doubt.

**Fix.** So do the calls and timers of its short handler, its commit function and its `OnAbort` hook.

**Cost.** More calls to resolve after a restore.

**Test.** `TestResubmittedCallRepeatsNoCallOfItsHandler`.
