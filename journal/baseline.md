# The baseline and the design of the benchmarks

The tag `baseline` is commit `867e59a`, the first on which `testbed bench dense`, `sparse` and
`latency` ran with 0 violations. The engine there has a plain writer goroutine and has not been
profiled. Later versions are measured against it, so the benchmarks' work is fixed.

## Figures

8 of the 32 vCPUs of an otherwise idle AMD EPYC virtual machine, Go 1.26.8, three runs of 4 s.

| | Kernel | Floor | gRPC, same runs |
|---|---|---|---|
| `dense`, calls/s | 80,614; 70,202 | 421,798; 401,774 | 131,720; 160,892; 152,132 |
| `dense`, CPU µs per call | 86; 100 | 16.7; 17.5 | 55; 46; 48 |
| `dense`, p99 ms | 52; 57 | 11; 11 | 24; 22; 23 |
| `sparse`, CPU µs per call | 1,782; 1,750; 1,772 | 904; 1,044; 1,058 | |
| `sparse`, p99 ms | 10.5; 10.8; 10.8 | 3.6; 4.2; 4.5 | |
| `latency`, p50 ms | 1.50; 1.31; 1.25 | 0.94; 0.94; 0.79 | |

The output of the first `dense` run was cut off. The baseline has half of gRPC's throughput, 1.7 to
2.0 times the floor's CPU in `sparse`, and 1.4 to 1.6 times its p50 in `latency`.

## Decisions

- **Retention is 2 s.** With the default of 1 hour and 1 GiB, GC would delete nothing for minutes,
  and "GC on" would be an empty claim. The report has `collected_bytes_per_call`: about 620 in
  `dense`, which is both records of a call.
- **The benchmark has its own small application**, not the scenarios' workload. That one grows with
  every feature and stores an event per row, so its cost would move between releases.
- **The floor has group commit and commits on the submitting goroutine.** Three literal syncs per
  call would limit `dense` to the disk's 15,000 syncs a second, and the kernel would look ten times
  better than its "floor". A floor that appends would pay for metadata on each sync, about twice
  the CPU of overwriting.
- **256 loops per instance.** By Little's law, 2,048 calls in flight at gRPC's rate is a mean of
  14 ms, which leaves room under a p99 of 50 ms.
- **No instance calls itself**, since that would skip TLS.
- **The Go runtime keeps its defaults**, although the comparison harness runs the other systems
  with `GOGC=800`.

## Surprises

- The floor costs 900 to 1,050 µs per sparse call, against the 400 to 500 µs that three syncs in a
  tight loop had suggested. The rest is wake-ups of idle threads and cold caches.
- All disk interrupts of the development machine go to its last core. Runs that included that core
  were slower, and a one-core run on it had ten times the latency, which first looked like a bug in
  the variant that happened to be placed there.
