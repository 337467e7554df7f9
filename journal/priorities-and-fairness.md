# Priorities and fairness keys

Behind one tenant's 3,000 charges, another tenant waited 20 to 30 s. A call waits in three queues: its caller's backlog, flow control, and the callee's scheduler.

## The backlog

| Option | Result |
|---|---|
| One queue in memory per key | Not built. Memory and the work per batch grow with the keys |
| A virtual start time per call, as in start-time fair queueing | Not built. It needs each key's latest time, which a mass cancel leaves far in the future |
| The key's hash in the low bits of the backlog's index | Not built. The remaining 35 bits for the route collide in 0.07% of instances with 10,000 routes, and a collision binds a call to the wrong method |
| **A second index (queue, hash, call) and a cursor** | Built. One seek per call, nothing per key in memory, and nothing to restore after a failover. The cost: tenants with one call each start in the order of their hashes |

Each priority is a queue of its own, so priorities are bounded to 201 values.

## Flow control

Ordering the backlog is not enough. A callee grants the next turn only once its own queue is short, which at 6 starts a second is about 10 s away, and one tenant can fill or throttle the fresh lane.
So the first four calls of each priority and key may exceed the fresh window, within one more standing window per priority. Half of that is kept for first calls, or 16 large tenants would fill it.
A method whose calls have neither option never takes this path.

## The scheduler

A queue has levels by priority, each a ring of flows. A new flow joins at the back: at the front, a stream of tenants with one call each would starve a large one.
The flow without options is embedded, and keeps the earlier order.

Runs that wait for a further permit precede new runs of their flow. With the usual share of one in four for the backlog, a workflow of ten steps would start 25 runs a second and finish 8.

At first any fresh task opened the spare concurrency slots to the whole queue. The large tenant, whose turn came first, then took the only one. Each level now has a second ring, of the flows that may take them.

## A backlog got every second permit

A model tester saw a new tenant start only every 6.9 s under 20 permits per 10 s. The first guesses were the caller's express credit and permits that expire. Both were wrong:
of seven simulated variants (one method, two steps, no key, a stream of tenants, 400 tenants, restarts, a shared limit), only two were unfair. A third cause appeared on real processes.

| Cause | Evidence | Fix |
|---|---|---|
| The gate of a shared limit alternated between methods | Exactly the tester's 6.9 s, once the backlog also called a second method | Each flow has a position at the gate, which all flows of its key share. A key's own methods alternate |
| A takeover queued the flows by their oldest run, which is the backlog's | With a kill every 5 s, the backlog got 8 of 26 permits instead of 1 | The shortest flows start. Storing the order would cost a write per start, and a random one would lose the order of arrival |
| With a backlog on every instance, each kept to its own share | Two tenants with 3.3 calls a second each exceeded the 6 of their instance, and waited up to 37.8 s while the backlog used the rest | See below |

### Permits in proportion to keys

| Option | Result |
|---|---|
| A new flow's demand goes first at every owner | Not built. A stream of new tenants at one instance would starve all others |
| Demands list the hashes of their keys, so that a tenant has one turn in the whole service | Not built. It differs only for a tenant with a lasting load on one instance behind a backlog on all, and needs a sample of keys in each message |
| Weighted turns at each owner | Not built. Equal instances would get their permits in bursts again, which homes had ended |
| **The owner draws by lot between its next client and those with more keys** | Built. Equal clients behave as before. In the model, one instance with 21 of 36 keys gets 57% of the permits; 58% would be exact |

At 20 per 10 s it first got 19%. All owners granted at the same moment, and the borrower's pace let it use only two of those permits. An owner that gets such a permit back
now delays its next one by a random part of its interval, which gave 56%. The total stayed at 96% of the limit.

`ratelimit -spread -kills -probe-interval 100ms -seed 5`, before and after: another tenant's median wait fell from 4,657 to 149 ms, and its longest from 37,797 to 497 ms.

## Calls of other methods

`BenchmarkCallsBesideOtherFeatures` showed 410 allocations instead of 232 for a plain call while 20 tenants waited for another method's limit. Each finished call started a pass over all queues
of the backlog, with up to four lookups for each keyed one. Now only the credit of a method with a queue does: 224 against 233. Five runs on shared cores had medians of 0.97 to 1.28 ms
for the five cases, and the case without a feature alone ranged from 0.75 to 1.35 ms, so the times show no difference either way.
