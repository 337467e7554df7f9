# A8: a restored database was replaced by an empty one

**Found by** the model tester `operator`. Nodes restarted on empty disks and created empty instances, which peers fenced. A snapshot of such an instance then
overwrote the restored file, and `status` advised `recover`, which ended with 0 of 100 rows.

**Cause.** Any existing group won against a restored file.

**Fix.** A database that was fenced before its confirmation holds no confirmed commit. Its leader reports that with its term, and a node with a restored file then
continues the group from the file, under a new lineage. A snapshot or a removal no longer destroys a restored file, but renames it to `.unused`. The advice for a fenced new database
is to mount the disks or restore, and says that `recover` continues without rows.

**Rejected.** The suggested survey before the first formation. It knows only services, so it fails once the first instance has been restored: the others are then created empty.

**Cost.** Each start reads the header of each database file once more. Two optional fields in the nodes' reports.

**Test.** `TestBackupReplacesEmptyDatabaseOfRestartedNodes`.
