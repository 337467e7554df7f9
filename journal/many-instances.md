# A service of 1,024 instances

## Problem

A new keyed service of 128, 192 and 256 instances on three nodes took 8 s, 43 s and forever for its first 3,000 calls. Each instance asked every other
for its shards. `BenchmarkNewKeyedService` forms such a service and makes those calls; its time includes the formation.

## Changes

The first two rows are single runs on a busy machine, and the last two are three runs each on 8 idle cores.

| Change | 1,024 instances, s | CPU, s |
|---|---|---|
| A counted service owns its shards without asking (f432b10) | 73 | 375 |
| The reconciler, `GetKernel` and the multiplexer no longer sort all instances per instance or stream (4acc148) | 17 | 152 |
| The same, on idle cores | 12.5; 13.8; 18.6 | 71 to 109 |
| Each group forms on the node that is to run it, with the stored record (61df8a6) | 9.4; 10.6; 11.0 | 53 to 63 |

I expected the handoff to be the whole problem. After it was gone, 41% of the CPU time was one predicate of the reconciler, which sorted the instances
for each instance, and 10% the multiplexer, which sorted the endpoints for each new stream.

A pass of the reconciler is still linear, and a failover causes events for each instance. An incremental reconciler would need each fact to name the instances that
it affects, which is where such loops go wrong. The reconciler instead pauses for 20 µs per instance after a pass, which bounds its share of a core. That pause was
not measured alone.

`WaitAt` asked every instance for the owner of each new epoch. The nodes' reports now carry the epochs of their running instances.

## What remains

128 instances take 1.9 to 2.3 s and 0.39 GiB, and 1,024 take 2.9 to 3.1 GiB over the three nodes, so about 1 MiB per copy. Idle, they used 28 to 32% of a core before
nodes became quiescent. The profile is now the creation of databases: their schema, prepared statements and syncs.

## Figures with their command

```sh
go test ./internal/testing/bench/paths -run '^$' -bench NewKeyedService/instances=1024 -benchtime 1x
```

| A new keyed service on three nodes, 8 cores, `61df8a6` | Forming and 3,000 calls, s | Peak RSS of all nodes, MiB |
|---|---|---|
| 128 instances | 1.9; 2.2; 2.3 | 386 to 406 |
| 1,024 instances | 10.6; 11.0; 9.4 | 2,904 to 3,191 |
