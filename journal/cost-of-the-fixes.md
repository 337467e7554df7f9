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

## With saved checksums and key ownership

The same comparison with c95bce37. The host was contended in its third run, in which its CPUs waited for 11 s. No run had a violation.

| `testbed bench` | 0579392 | c95bce37 |
|---|---|---|
| `dense`, calls/s | 57,663, 68,260, 59,460 | 58,910, 58,974, 52,651 |
| `latency`, p50 in ms | 1.82, 1.92, 2.43 | 2.27, 3.01, 3.36 |
| `latency`, CPU per call in µs | 1,751, 1,848, 2,289 | 2,362, 3,204, 3,620 |
| The floor of `latency`, p50 in ms | 1.25, 1.31, 1.66 | 1.58, 2.08, 2.30 |

A single call took 25%, 57% and 38% longer in the three pairs, and its floor 26%, 59% and 39%. Both benchmarks use replicas, so the 8 KiB of parity in each commit of a single copy were not measured.

## With word summaries in the parity, and a task for each local request

The same comparison with 08902c34, on an uncontended host. No run had a violation.

| `testbed bench` | 0579392 | 08902c34 |
|---|---|---|
| `dense`, calls/s | 60,162, 72,026, 73,511 | 58,128, 62,642, 60,212 |
| `latency`, p50 in ms | 2.11, 1.98, 1.90 | 2.37, 2.11, 2.37 |
| Its floor | 1.42, 1.38, 1.31 | 1.66, 1.42, 1.63 |
| `latency --replicas 1`, p50 in ms | 1.07, 0.99, 0.98 | 1.36, 1.36, 1.33 |
| Its floor | 0.85, 0.77, 0.78 | 1.12, 1.15, 1.15 |

Throughput is 3%, 13% and 18% lower in the three pairs. A single call takes 7 to 25% longer with replicas, and 27 to 37% longer with one copy. The floors are slower too, as before.

## With a synced checksums file

The same comparison with 4387ac1c, for single copies on 32 cores. The host was contended: its CPUs waited for 15 to 179 s in a run. No run had a violation.

| `testbed bench --replicas 1` | 0579392 | 4387ac1c |
|---|---|---|
| `dense`, calls/s | 133,006, 109,838, 107,405 | 103,705, 82,286, 93,629 |
| `latency`, p50 in ms | 1.02, 0.98, 1.01 | 1.22, 1.28, 1.28 |
| Its floor | 0.80, 0.76, 0.79 | 1.02, 1.00, 1.07 |

Throughput is 22%, 25% and 13% lower in the three pairs, and a single call takes 20 to 31% longer. That covers all fixes since 0579392; the sync was not measured by itself.
