# Verdicts on D25 to D27, and on related leads

"Run" means three real processes with one instance. Memory is the peak RSS, measured without a memory limit. "Read" means that the code
was read and nothing was run. "Not examined" means that only the description in the list of known bugs was read.

| Item | Method | Verdict |
|---|---|---|
| D25: concurrent `Submit`s, the drain, sleeping runs | Run | Fixed; each has its own file |
| D25: large queries | Run once each | 64 concurrent responses of 4 MiB all succeeded, and took the leader from 112 to 993 MiB. 64 of 16 MiB were all refused as too large, after taking it to 3,749 MiB. Readers and waiting responses have limits, but a node with less memory would be killed. Not changed; `WithConcurrencyLimit` lowers it |
| D25: the parts of one commit | Run twice | A migration of 250 MiB took the leader from 88 to at most 114 MiB, and followers to at most 45 MiB. Bounded |
| D25: frames behind a stalled writer | Read | `backpressure` pauses reading at 16 MiB per engine. The multiplexer's buffers were not examined |
| `MaxBacklogCalls` omits ordered and delayed calls | Run twice | As documented. They wait on disk: 100,000 delayed calls took the leader to 75 MiB, and 100,000 more with one ordering key to 88 MiB |
| D26: a disk that is lost during `init` | Not examined | |
| D27, journal H10 and docs H11 | Run | `WatchStatus` is fixed. An [unrelated context](bug-unrelated-context-hides-wait-cycle.md) is open |
| D27, journal H9 | Read | Still so: `noteShardHolder` ignores a holder that the caller's directory does not list |
| D27, journal H11 | Read | A queued `Update` has no bound on its delay, but ends with its context |
| D27, journal H18 | Read | A `View` of an available database does not use the writer. The model tester `remaining` ran it and saw no delay |
| D27, docs H14 | Read | `GetKernel` is documented to wait for an instance. `OrderedReady` pods were not examined |
| D27, journal C3, C4, C6, H12, H14, H16, H17; docs C1, H7, H13 | Not examined | |
| An instance's first query waits for the writer | Go test | Fixed: the engine publishes that it is active. `TestFirstQueryDoesNotWaitForWriter` hung without that |
| A long tick that delays a move of shard 0 stops the other schedules | Read | Confirmed, by `mayFireTicks`: their ticks could otherwise keep the shard for ever. The next owner gets their cursors |
| A canary whose migration fails slowly gets the instance back every 30 s | Read | Confirmed. A backoff of a multiple of the failed start's duration was rejected: after a transient failure on every node, it would extend the outage by minutes |
