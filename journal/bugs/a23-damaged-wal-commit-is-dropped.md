# A23: a damaged last WAL commit was dropped after a power loss

**Found by** the model tester `known`.

**Symptom.** A single copy started without its last confirmed commit, if that was damaged and a power loss had removed the marker after it.

**Cause.** Only something that is written after the commit's sync tells damage from a torn write. The marker is written then, but is not synced.

**Failed attempt.** A second sync for the marker. Two fault tests then fail their goodput of 80%: with a slow sync at the caller,
`TestSlowPathsKeepThroughputOfFreshCalls` falls from 776 to 626 of 800 calls per second, and `TestSlowPathsKeepThroughputOfBacklog` to 716 of 936.

**Fix.** The commit's own sync includes a parity record, from which `Open` restores any one block of 4 KiB. The next commit overwrites it, and SQLite and 0579392 ignore it.

**Limit.** Damage to two or more blocks of that commit and its record, together with the loss of the marker, leaves the same bytes as a torn write.

**Cost.** Each commit of a single copy is read back from the cache, and writes 8 KiB more.

**Tests.** `TestDamagedBlockOfLastCommitIsRepairedAfterPowerLoss`, `TestRecordRepairsExactlyOneBlock`.
