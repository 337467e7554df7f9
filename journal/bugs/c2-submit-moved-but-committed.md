# C2: `SubmitAndWait` returned `ErrMoved` for a committed call

**Found by** the model tester `history`.

**Symptom.** When its context ended during a failover, the method returned an error that means "nothing committed", and the call took effect.

**Cause.** `sendRequest` returned the latest attempt's error, whatever an earlier attempt had done.

**Fix.** `sendRequest` remembers whether an attempt may have committed. From then on it returns only the context's error, `commit_unknown`, or a refusal that the instance derived after
looking for the key. `CallAndWait` and `SubmitAndWait` had the same mistake in their wait, which returned `ErrMoved` or `ErrStopped` after the commit. A request at a closed node also
looped until its context ended.

**Failed attempt.** Returning `commit_unknown` for a full disk after such an attempt failed seed 36 of the scenario `failover`. The request is now repeated through storage faults.

**Cost.** `CallAndWait` returns `ErrCommitUnknown` where it returned `ErrMoved` or `ErrStopped`.

**Test.** `TestSubmitWithLostResponseDoesNotDenyItsCommit`, `TestCallAndWaitDoesNotDenyItsCommit`, `TestNoErrorDeniesPossibleCommit`.
