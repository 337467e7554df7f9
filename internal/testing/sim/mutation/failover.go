package main

// failoverMutations break a takeover, or a request that crosses one.
var failoverMutations = []mutation{
	{"deposed_leader_answers_reads", "engine", "confirmLeadership",
		`!e.isReplicated()`, `true`},
	{"older_build_runs_migrated_instance", "protocol", "RaiseSchemaVersion",
		`version > m.meta.SchemaVersion`, `false`},
	{"submission_runs_where_it_arrives", "node/forwarding", "submitToKeyOwner",
		`directory.GetShard(call.IdempotencyKey)`, `directory.GetShard(f.options.Node)`},
	{"isolated_leader_keeps_its_instances", "node", "updatePenalty",
		`2*len(h.brokenLinks)`, `0`},
}
