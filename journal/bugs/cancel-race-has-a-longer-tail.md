# `cancel-race` had a longer tail than at b445def9

- **Found by:** four seeds on four cores with `--rate-factor 0.5`: a p99 of 52 to 87 ms for cancels, against 19 to 25 ms.
- **Wrong guesses:** the commit pacer, early results, and the pacing of cancels. It had nothing to do with cancels.
- **Trace:** The slow calls came about 200 ms after each kill, when the killed node returned. They belonged to an instance that had not moved, and their latency grew from 20 to 110 ms
  within 200 ms. A log of each hedge showed the restarted follower as the eager one, with an estimated delay of 0 and no message pending.
- **Cause:** Since 8af83230, followers are [ranked by their delay](../replication-shipping.md#the-fastest-follower). A restart clears it, and Raft sends that follower nothing until its next
  heartbeat, so it stayed the fastest. Each commit then waited for its hedge, whose delay of three mean commits grew by a quarter each time.
- **Rule:** A follower to which Raft sends no new entries ranks behind all that get them.
- **Result:** 20 s of the scenario on three cores of a busy machine, with tmpfs, alternately. The p99 of cancels was 36, 56 and 45 ms before, and 29 and 24 ms after. b445def9 had 23, 23, 24 and 29 ms.
  Later, seeds 1 to 3 had 28, 40 and 27 ms, against 19, 27 and 35 ms.
- **Test:** `TestRestartedFollowerDelaysNoCommit`, whose slowest call took 39 ms without the rule, and 9 ms with it.

## Other scenarios afterwards

Three alternating runs each, with tmpfs. The first five ran side by side on 32 cores, with 8 for `backlog` and 4 for each other one. A dash is a run that had not ended after 110 s. No run had a violation.

| Scenario | b445def9 | f8d9fa9e |
|---|---|---|
| `backlog --duration 60s`: drain, s; fresh p99, ms | 24.5, 27.0, 20.0; 211, 244, 324 | 22.4, 19.5, 17.3; 231, 156, 107 |
| `backlog-12-callers` | 36.1, 37.5, 34.5; 332, 324, 213 | 35.1, 24.7, 21.6; 244, 199, 217 |
| `backlog-3-callees` | -, -, 50.6; 236 | -, 52.2, 46.8; 252, 231 |
| `backlog-slow-sync` | -, -, 48.1; 926 | 58.5, 51.8, 47.9; 1,131, 967, 786 |
| `retention --duration 55s --rate-factor 0.6`: p99, ms | 56, 991, 188 | 299, 31, 21 |
| `failover --duration 30s --rate-factor 0.5` on three cores, seeds 1 to 3, at ed1268c0: p99, ms; slowest failover, s | 143, 229, 299; 0.79, 0.77, 0.80 | 80, 150, 319; 0.80, 0.81, 1.01 |
