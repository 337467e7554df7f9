# One log write for a node's commit and the entries that it follows

## The problem

A busy node syncs its log once for its own commit, and once for the entries of a leader that it follows. Aligned clocks did not merge the two ([batch delay](batch-delay.md)).

## The option

In `2c4a89f`, the arrival of another leader's entries ends a batch delay of which a third has passed. The log then waits for the node's own commit, for at most a quarter of the delay.

`bench capacity --rate-factor 6 --duration 4s --warmup 3s --skip-floor` on four cores of a quiet machine, at 8,070 calls a second. Three alternating runs:

| Variant | Syncs per call | CPU µs per call | With kernel threads | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Separate writes (2d4eec4) | 0.52; 0.52; 0.54 | 459; 449; 449 | 467; 459; 459 | 30; 30; 28 | 56; 57; 52 |
| Shared writes | 0.36; 0.41; 0.34 | 447; 437; 444 | 456; 447; 454 | 34; 29; 34 | 67; 52; 65 |

**Rejected,** and removed in the next commit. It saves 30% of the syncs, but only 2% of the CPU. The p99 limits capacity, and was 10 ms or more higher in two runs of three.
The likely cause is that the other leader's commit waits while the log is held.

Not measured: `sparse`, `dense`, and real hosts, where a sync costs more and the result may differ. Of the tests, only its own two ran.
