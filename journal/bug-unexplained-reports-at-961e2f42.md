# Reports of the audit, a seed and a recorded history are not explained (open)

- **Found by:** runs at 961e2f42. The recorded history is that of the model tester `ledger`, on a busy machine. No report is of a lost or repeated effect.
- **Fix:** Not attempted. Each cause below is inferred.
- **Test:** None is expected to fail in CI.

| Run | Report | Probable cause |
|---|---|---|
| `internal/testing/audit/run_all.sh 0579392`, topologies `replicated` and `single` | "a routing key always reaches the same instance", for 55 and 10 attempts. Each key changed its instance only at a removal and a return | `mayPrecedeRelease` allows only awaited calls at the old owner, which also admits possible senders of signals |
| `testbed sim --scenario lost-disks --seed 31000622` | An instance stops as fenced | Not traced |
| Recorded history with connection resets | 11 `OnResult` hooks ran after their call's final state was visible. One run of a2f3810d had none | Three takeovers in 3 s started the search for a crashing handler |
| The same | A re-drive failed again after its outage | It replayed a kept error |
| Recorded history with clones | A clone caught up and answered a read while its original was cut off. a2f3810d failed the same rule | The peers reached neither process at the node's address |
| Recorded status page | One total was not shown as a lower bound | Not examined |

Two further rules of that checker failed. One predates the routing of `WithSameInstanceAs` by shard, and the other sampled an instance while it moved.
