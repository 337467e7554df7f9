package main

// erasureMutations leave a copy of purged data, or purge what is still needed.
var erasureMutations = []mutation{
	{"purge_skips_packs", "store", "replaceVersions", `index >= 0`, `index >= 0 && table == closedPacks`},
	{"purge_skips_signal_keys", "store", "FindSignalKeys", `len(owners) == 0`, `len(owners) >= 0`},
	{"purge_ignores_label_hashes", "store", "matchesCall", `!slices.Contains(options.LabelHashes, s.labelHashes[name])`, `true`},
	{"idle_log_keeps_older_file", "replication", "isErasureDue", `erasingRotationCount`, `1`},
}
