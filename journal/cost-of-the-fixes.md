# What the fixes after 0579392 cost on the commit path

0579392 and 8ac6036 ran in turn, three times each, on an otherwise idle AMD EPYC. `dense` had 8 cores. No run had a violation.

| `testbed bench` | 0579392 | 8ac6036 |
|---|---|---|
| `dense`, calls/s | 59,946, 68,808, 72,605 | 64,568, 72,741, 62,612 |
| `latency`, p50 in ms | 1.86, 1.90, 1.73 | 2.14, 2.46, 2.24 |
| `latency`, CPU per call in µs | 1,781, 1,871, 1,689 | 2,262, 2,567, 2,356 |
| The floor of `latency`, p50 in ms | 1.28, 1.28, 1.18 | 1.49, 1.70, 1.54 |

Throughput is within the noise. A single call takes about 20% longer. The floor, which runs in alternating slices, is slower by the same factor in each run,
and that is not explained. The fixes were not measured one by one. They add `stat` calls for each commit and log batch (A24), a table of checksums (A1, A2),
and checks of payloads (C13, C14).
