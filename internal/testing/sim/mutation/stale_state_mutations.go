package main

var lostWriteMutations = []mutation{
	{"stale_page_is_trusted", "database/pagefile", "checkPage",
		`expected != 0 &&`, `false &&`},
}

var rolloutMutations = []mutation{
	{"old_image_asks_no_other_node", "node", "listPossibleVoters",
		`return names, len(names) - 1`, `return names, 0`},
}
