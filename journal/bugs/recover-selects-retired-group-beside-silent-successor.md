# `recover` chose a retired group while its successor was silent

**Found by** the model tester `restores`. It retired three intact replicas with 10 confirmed charges.

**Cause.** Only the reports of responding nodes showed a successor.

**Fix.** The recovery of a replica refuses without `--force` if a peer has retired its incarnation and knows a live one. A backup needs no `--force`, since an operator has put it there.

**Cost.** None. `status` still advises `recover`, whose error gives the next step.

**Test.** `TestRecoveryOfRetiredGroupNeedsForceWhileItsSuccessorIsUnresponsive`.
