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
