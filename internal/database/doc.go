// Package database is the kernel's use of SQLite: one durable writer whose transaction many
// application functions share, guards that isolate those functions, WAL maintenance and readers.
// It knows no kernel schema.
//
// # Files
//
// These files can exist beside the database PATH. docs/storage.md has the rules for operators.
//
//	PATH-wal, PATH-shm   SQLite's WAL, which a clean shutdown merges, and its index, which is rebuilt when missing
//	PATH-lock            empty; its lock gives a second kernel database_locked
//	PATH-apply-lock      empty; it keeps a backup and a follower's writes apart
//	PATH-current-lock    empty; changes of its lock tell a backup that the replica keeps up with the commits
//	PATH-backup-lock     empty; its lock tells the node that a backup waits for those changes
//	PATH-commit-index    the log index of a single copy's latest commit, which reveals a log that was rolled back after a crash
//	PATH-closed          the header at the last clean close, from which a replica regains its position after VACUUM
//	PATH-checksums       the checksums of the written pages; ignored if it is missing, damaged or from another state
//	PATH-replaced        a replica's earlier file, until the snapshot that has replaced it is verified
//	PATH-rebuild, PATH-snapshot, PATH-temp-*
//	                     temporary: the first Open of an existing database, a snapshot in transfer, and SQLite's sorts
//
// PATH.replicas has the node's log. Beside that, the empty file identity-ID tells the directory from a copy of it, and parts-ID holds
// a large commit until it is applied and synced. fork-INSTANCE exists while an instance is stopped because it has two histories.
//
// # Lost writes and misreads
//
// After a lost write, the earlier version of a page still matches its own checksum. So the checksums of the written pages are also kept in
// memory and in PATH-checksums, which take 1 MiB per GiB each, and the log holds the checksum of the whole database. An instance runs
// before the first complete read of its file only if the saved checksums match the log.
//
// The WAL index has no checksum beyond its header. So a leader also keeps the page of each frame in memory, and compares each read,
// snapshot and checkpoint with that.
//
// A replica verifies a page before it writes it. Bytes that have no checksum are read until two reads agree, so that a transient read
// error is not stored.
//
// # Other programs
//
// Only the kernel checkpoints while it runs, and its locks keep another program from deleting the WAL. Before a start adopts another
// program's write, it waits for older read transactions, and compares the saved checksums with the pages that the program has not changed.
package database
