# A slow hook stopped all results

**Found by** a model tester.

**Symptom.** A result without a hook waited for a statement of 25 s in another method's hook.

**Cause.** That of [the locked row](locked-row-delays-all-results.md).

**Fix.** The same. Twelve hooks that are slow for another reason than a lock still delay further hooks.

**Test.** `TestRunningHookDelaysNoOtherResult`.
