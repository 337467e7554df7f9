# A callback is a step with a random token

## Problem

Only the caller's service could signal a run. So a handler that waited for a provider's webhook had to poll its own table, or route the webhook through its caller.

## Decision

| Question | Choice | Alternatives, by analysis |
|---|---|---|
| The token | The instance's name and 160 random bits, saved as a step. A table maps its SHA-256 to the run | A signed run id needs a key on all nodes, its rotation, and a place in backups. It is also forged by whoever reads one database |
| Where it completes | At the callee, as a signal of the run, in the commit that marks the step | Through the caller, a webhook would depend on a second service |
| A webhook and a timeout | A completed callback wins, and a lost `Select` closes it in the same commit | With the earliest case winning, a sender could get 200 for a payload that nobody receives |
| A repetition | The step keeps a digest. When the run ends, that moves to an idempotency key | Keeping the table's row needs a retention of its own |
| HTTP | A handler per callback, without clients | A route of `NewHandler` needs a bearer token that providers cannot send, and exposes the calls' port |
| Unknown JSON fields | Ignored, also when payloads are compared | The provider owns the format, and adds a delivery id to each retry |
| A re-drive | It keeps the token, unless it repeats the work that gave the token away | A kept token after `OnAbort` lets the webhook of the undone request complete the new one |

## Limits

- One request that a failover interrupts can be answered as a repetition.
- A run that is restored from a backup older than its token creates another, and the first is unknown.

## Cost and evidence

A run without a callback pays one flag in its record, and no query. On shared cores with three replicas, a webhook and the result of its run took 3.9 to 4.3 ms together,
and a wrong token 0.5 ms (`BenchmarkWebhookToResult`). The simulator's `callbacks` scenario passes 500 seeds, and detects its three mutations within 7.
The freight example kills the leader between the provider's request and its webhook.
