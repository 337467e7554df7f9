# `resolve --state pending` made a restored call's `OnResult` charge again

**Found by** a model tester. A call was open in the backup, and its `OnResult` charged in the lost commits. Resolved as pending without `--force`, it charged a second time.

**Cause.** `reopenCall` cleared `Inherited`, on the assumption that a call without an effect has run no hook. That is false if the effect was lost too, or if the call failed, expired or was cancelled in the lost commits.

**Fix.** The call stays inherited unless the decision is forced. A timer does not, since `pending` says that it has not fired.

**Cost.** The calls of such hooks need a decision each, also if the hook never ran.

**Tests.** `TestResultHookOfRestoredCallThatIsSentAgainRepeatsNoCall`, seen failing without the fix, and `testdata/bugs/recovery/resolved-call-repeats-onresult-charge`.
