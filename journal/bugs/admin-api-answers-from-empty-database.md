# The CLI denied calls while an empty database was unconfirmed

**Found by** the model tester `topology`. `calls show` said that no instance had made an existing call, and `calls list` was empty.

**Cause.** The admin API reads the file itself, and so bypassed the wait of [A6](a6-empty-disks-confirm-updates.md).

**Fix.** Its lists and lookups fail with `fenced` while the database is unconfirmed.

**Cost.** `Kernel.IsUnconfirmed` is public, since `GetStats` waits for a writer that may be blocked.

**Test.** `TestEmptyUnconfirmedDatabaseDeniesNoCall`.
