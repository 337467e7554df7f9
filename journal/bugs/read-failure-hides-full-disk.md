# A read failure hid a full disk

**Found by** seed 659 of the simulator's `signals` scenario: a commit on a full disk failed with `transaction_aborted` instead of `disk_full`.

**Cause.** A connection kept only the cause of the latest file error. After the failed write, SQLite read a page again in its rollback, and
that read failed too. `SQLITE_FULL` then had no cause, which marks a failure of the statement itself.

**Fix.** The connection keeps one cause per result code. It costs nothing.

**Test.** `TestReadFailureInRollbackDoesNotHideFullDisk`.
