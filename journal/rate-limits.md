# A rate limit for a whole service

A provider that allows 100 requests a second got 5,449. A limiter per instance gave a hot customer 25 a second. The target was at most 100 in any sliding second on 16 instances,
also across faults, and at least 90 while one instance has all the work, without a coordinator or synchronized clocks.

## Options

| Option | Result |
|---|---|
| Tokens from the owner of shard 0 | Not built. It is a coordinator: its failover stops every instance |
| Leases of a rate | Not built. A sliding window needs a gap of one period whenever a part changes hands, and a limit of 5 on 16 instances has no whole parts |
| Single-use permits that count as used at their expiry, without reports | Not built. A validity of 1 s halves the rate of a limit per second |
| A successor waits one period, and nothing is stored | Not built. Each deploy would cost a daily limit a whole day |
| **Single-use permits with reports, owned in shares and stored as remaining durations** | Built. The owner alone decides, so there is no recall, and the borrower needs no stored state |

The instance is a borrower of its own share too, so there is one path. Each owner serves the highest priority, then the instances whose home it is, then the others in turn.
Turns alone would give each of 16 saturated instances its permits in one burst every 2.6 s, when the owners run in step.

## What is counted

Counting only first attempts misses retries, and a thousand sleeping runs that wake at once. Counting only `Do` misses handlers without steps. So every start and continuation takes a permit, which
the first `Do` takes over. The cost is that a workflow with the limit spends a permit on each wait for a child.

The provider sees arrivals, not starts. Holding a permit until its function returns is exact, but a provider that takes 200 ms would get 83 a second. A fixed margin is inexact just
when a host is loaded. The borrower therefore earns 3% of a period with each permit, and holds permits until their return while that reserve lasts.

## Tuning

In the model of `ratelimit/limiter_test.go`: requests in a sliding second, and the total of 10 s, for one busy instance of 16.

| Borrower's slack, owner's slack, margin | Provider of 5 ms | Provider of 3 s |
|---|---|---|
| 4%, 3%, 4% | 92 to 100, 966 | 88 to 100, 912 |
| **5%, 4%, 3%** | 94 to 100, 956 | 90 to 100, 929 |
| 5%, 5%, 3% | 94 to 99, 956 | 83 to 100, 919 |

A request costs 1.8 messages with one busy instance, and 4.8 when all 16 are saturated. The owner commits once per grant.

## What failed

- **Own permits were usable in the transaction that granted them.** A short handler ran, the commit failed on a full disk, and the next leader granted the permit again: 2 of the first 100 seeds
  of `rate-limits`. They now wait for the commit, which costs a limited call one more.
- **Charges were rounded up again at each load, and stored only every sixteenth of a period.** With a restart each minute, a limit of 100 an hour gave 100 requests in 10 hours. They are now loaded
  exactly, and stored at least every 10 s.
- **A wait for a permit could end its attempt,** as a sleep does beyond 4,096 parked ones. A handler whose work before a `Do` outlasts its permit would then never reach that step. The wait now keeps its goroutine.

## Instances that change

With the lists [a, b] and [a, b, c], shares of 50, 50 and 33 would coexist. Shares by shard need no messages, but a listed service need not have shards. So a share falls at once, and rises only after all instances
have confirmed the list. The cost is that a listed service's first limit needs all of its instances once.

## Cost

About 1,100 lines of product code. A method without a limit pays one length check per job. `BenchmarkCallsBesidePauses/0` (1,000 calls without options), five alternating runs
without and with rate limits, priorities and their fields: 23.5 to 25.7 ms (median 24.3) and 22.8 to 26.8 ms (median 23.8); 42,500 to 44,300 and 43,100 to 44,400 allocations.

## Figures with their command

`go run ./internal/testing/bench/ratelimit` runs three processes each of a caller and of a callee with 16 instances and a limit of 100 per second. One tenant has 100,000 calls for one instance.
With all processes on three shared cores of an AMD EPYC:

| | Requests in a sliding second: fewest, mean, most | Start of an urgent call: median, slowest | Of another tenant's call |
|---|---|---|---|
| No faults | 94, 95.3, 97 | 11 ms, 18 ms | 18 ms, 24 ms |
| A node is killed or paused every 6 s | 10, 90.1, 100 | 9 ms, 575 ms | 19 ms, 274 ms |
| The same, `-spread` over all instances | 53, 92.9, 100 | 18 ms, 1,100 ms | 265 ms, 1,091 ms |
| No faults, `-provider-latency 300ms` | 90, 95.0, 100 | 7 ms, 17 ms | 19 ms, 56 ms |
| No faults, `-spread` | 84, 95.9, 100 | 22 ms, 76 ms | 268 ms, 336 ms |
| No faults, `-limit 3000` | 2,807, 2,858, 2,911 | 5 ms, 9 ms | 4 ms, 11 ms |

The rows with faults are from `-faults 72s`, with `-seed 5` and `-seed 7`. Their times include the failovers.

## The limit in the freight example

The example first allowed its provider 200 requests a second. `testbed run freight` offers 530 bookings a second, so it measured that limit: 151 to 157 bookings/s at a p50 of 9 s,
against 264 to 280 at 0.3 s for b445def9. I first suspected the commit pacer, because the machine was busy. With 2,000, two pairs of runs had 277 and 279 against 278 and 252.

## Under kills

`go run ./internal/testing/bench/ratelimit -kills -probe-interval 100ms -faults 96s -print-faults` kills one of six nodes every 6 s, behind one tenant's 100,000 calls. The processes shared four cores
of an AMD EPYC. The runs with seed 5 took 72 s, except for the second one of the first row. No second of any run had more than 100 requests.

| Backlog | Seeds | Mean requests per second | Fewest in a sliding second | Slowest urgent call, ms | Slowest call of another tenant, ms |
|---|---|---|---|---|---|
| On one instance | 5, 5, 7, 9 | 92.5, 93.5, 92.8, 92.2 | 72, 78, 75, 72 | 79, 150, 156, 155 | 173, 125, 78, 224 |
| On all (`-spread`) | 5, 7, 9 | 93.7, 93.1, 93.2 | 77, 77, 68 | 120, 168, 191 | 497, 590, 583 |

With three such fleets on those cores at once, the mean was 85, one second had no request, and a call waited 1,256 ms. That run was not traced. With pauses among the faults, the mean was 89.1.

The requests per 200 ms show three dips after a kill. The failover costs up to 9 requests. A second later, up to 18 more are missing, because a successor counts the open grants as used
until they expire. The return of the instances repeats both. Reconnects show in none: a killed caller costs no request.

So the mean meets the target of 90, and the worst second does not. At an even 95 a second, any failover of the busy instance above 53 ms leaves a second below 90.

| Attempt at the second dip | Result |
|---|---|
| A pool for 100 ms instead of 250, and a validity of 0.4 s instead of 1 | Worse: a mean of 92.7 against 93.5, and 87 in the 2 s without faults, since the pool also hides the delays of commits. Removed |
| Stored grants, so that a successor accepts their reports | Not built. It would gain about 1% at this rate of kills, and each borrower's link would have to outlast its session |
