package main

// rateLimitMutations break rate limits, priorities and fairness keys.
var rateLimitMutations = []mutation{
	{"successor_forgets_used_permits", "protocol/ratelimit", "New", `l.owner.charges.insert(now+c.Remaining, c.Count)`, `_ = c`},
	{"step_needs_no_permit", "engine", "computeValue", `r.attempt.HasRateLimit()`, `false`},
	{"scheduler_ignores_precedence", "protocol", "scheduleTask", `t.getPrecedence()`, `wire.Precedence{}`},
}
