# A13: a backup was ignored while nodes still knew the group

**Found by** the model tester `operator`. After the disks were lost one after another, `status`, `recover` and `force` referred to each other, or `recover` hung.

**Cause.** A file could only create a group that no replica knew, and `recover` waited for a writer without a timeout.

**Fix.** A restored file also replaces a group whose members all answer that they have no data. With a silent member that takes `force`. Only a backup, a single copy or an empty file counts
as restored, and an empty file not on a node whose log has entries, where it may be a truncated replica. The wait of `recover` is bounded.

**Cost.** None beyond that of [A8](a8-restore-replaced-by-empty-instance.md).

**Tests.** `TestBackupContinuesKnownGroupWithoutData`, `TestForceRestoresBackupWhileMemberIsUnresponsive`. The script also passes with `FAULT=damage` and `FAULT=deletion`.
