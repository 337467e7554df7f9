# `synchronous_commit = local` skipped the standby

**Found by** a model reviewer.

**Symptom.** With that setting, the package's commits did not wait for the synchronous standby.

**Cause.** It raised only `off`.

**Fix.** Every value but `remote_apply` becomes `on`, again after the handler, which may have lowered it.

**Cost.** With `local` or `remote_write`, those commits wait for the standby's disk.

**Test.** `TestCommitWaitsForTheDisk`, `TestHandlerMayChangeItsRoleAndSearchPath`.
