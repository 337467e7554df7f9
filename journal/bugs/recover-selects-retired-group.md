# `recover` replaced a running instance with its retired group

**Found by** the model tester `procedures`. Nodes that had been given up returned after a restore. A further `recover` moved the callers to their old database.

**Cause.** The node checked only whether it ran the instance itself.

**Fix.** It refuses while any node runs the instance on a confirmed database. `status` and `replicas` still show the old group first.

**Cost.** None.

**Test.** `TestRecoveryRefusesGroupThatRestoreHasReplaced`.
