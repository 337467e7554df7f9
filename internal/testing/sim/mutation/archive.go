package main

// archiveMutations break the archive, or a restore from it.
var archiveMutations = []mutation{
	{"leader_trims_unarchived_entries", "replication", "getTrimIndex",
		`l.node.options.IsArchived`, `false`},
	{"restore_includes_later_commits", "archive", "findLastIndex",
		`s.excludes(commit.Index, commit.time)`, `false`},
	{"retention_deletes_needed_segments", "archive", "deleteDataBefore",
		`index >= first.start`, `index > first.end`},
}
