# A23: a damaged last WAL commit is dropped after a power loss (open)

**Found by** the model tester `known`.

**Symptom.** A single copy starts without its last confirmed commit, if that is damaged and a power loss has removed the marker after it.

**Cause.** Only something that is written after the commit's sync tells damage from a torn write. The marker is written then, but is not synced.

**Attempt.** A second sync for the marker, before the commit returns. Two fault tests then fail their goodput of 80%: with a slow sync at the caller,
`TestSlowPathsKeepThroughputOfFreshCalls` falls from 776 to 626 of 800 calls per second, and `TestSlowPathsKeepThroughputOfBacklog` to 716 of 936. It was
removed. It would also have been incomplete, because the marker shares a block with the commit's last frame, and so needs a file of its own.

**Not tried.** A parity frame in the commit's own sync could repair one damaged frame, but not a lost write of the whole commit.

**Test.** `testdata/bugs/known/damaged-wal-commit-is-dropped`, which is expected to fail.
