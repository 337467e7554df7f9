# Shipping commits to the followers

A commit needs the leader's log and one follower's. Two ways of treating the other follower were built
and compared with `testbed bench`.

- **Both at once.** Every entry goes to both followers immediately, and each syncs and replies. This was
  the case `BatchBytes == 0`, on main from `7eed808`, measured at `965c75c`, and removed in `e787558`.
- **One at once, one in batches** (kept; `internal/replication/shipping.go`). One follower receives every
  entry immediately. The other receives the accumulated entries when they reach a size or an age, or as
  soon as the first follower is late with a reply (a hedge).

## Measurements

Three nodes on one otherwise idle machine (AMD EPYC, 8 cores used), three alternating runs of each
variant. Figures are per call, summed over the three nodes.

Latency workload:

| Variant | CPU, µs | Syncs | Frames | Bytes sent | Log bytes | p50, ms | p50 / floor |
|---|---|---|---|---|---|---|---|
| Both at once | 3,291–3,940 | 9.06 | 12.5 | 4,940 | 7,060 | 1.95–2.37 | 1.55–1.64 |
| One in batches | 2,705–2,971 | 6.1 | 6.5 | 4,710 | 6,940 | 2.11–2.34 | 1.52–1.55 |

Sparse workload:

| Variant | CPU, µs | Syncs | Frames | Bytes sent | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Both at once | 2,077–2,104 | 3.17–3.61 | 4.80–5.13 | 4,700 | 26.9–32.3 | 57–65 |
| One in batches | 1,987–2,011 | 2.65–3.02 | 3.4 | 4,830 | 21.3–25.6 | 42–56 |

The sparse floor (one run) was 1,773 µs and 5.79 syncs per call, with a p50 of 4.8 ms. The batched
variant hedged 0.05 times per call there.

Batching saves a third of the syncs, half of the frames and about a fifth of the CPU time when calls
arrive one at a time, and about 4% of the CPU time in the sparse workload. The latency ranges overlap.
Its cost is that the third copy of a commit is late by up to one batch, and that the failure of the eager
follower delays one commit by the hedge timeout.

## Compression

Entries are compressed with S2 since `9d68432`. In the dense workload that reduces the bytes sent per call
from 2,824 to 2,112, and the log bytes from 4,554 to 3,493, with 0.092 frames and 0.048 syncs per call.
These are counts from a busy machine; the effect on CPU time has not been measured.

Page deltas are compared with whole WAL frames in [change-capture.md](change-capture.md).

## Not measured

- The two variants in the dense workload, and idle CPU time, on an idle machine.
- The gain from heartbeat replies that travel with other frames (`93e5944`), and from never postponing the
  hedge alarm (`60b26d4`).

## The fastest follower

Followers were ranked by their index, which the eager one always wins. One restart of a near follower therefore left commits on one that was 30 ms away: a p50 of 52 ms instead of 5.4, for good.

The leader now times one message at a time per follower, until its acknowledgement. The other follower's batches supply four samples a second, so this needs no message and works with b445def9.
The delay is the shorter of the last two samples, or the age of the pending one, and the eager follower keeps its place until another needs less than two thirds of that.
In the 20 s after the same restart the p50 was 5.9 ms, against 5.8 before it. It costs two reads of the clock per commit.
