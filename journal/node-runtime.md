# One runtime for Open and OpenNode

## Problem

`Open` promises a kernel that never moves, and `OpenNode` kernels that come and go. Both hold replicas for others. The options below were
compared by reasoning and by the tests named, not by benchmarks, since none of them is on the path of a call.

## Structure

One task compares what the node does with what it should do, and all others only record facts. Safety rests on the Raft group alone, so
reports, placement and locations can be wrong. The simulator's `failover` scenario feeds them stale DNS answers, and its first 240 seeds
found no fault in them: the 6 failures were 4 errors without a code and 2 faults of the test.

## A kernel from Open

| Version | Failure | Found by |
|---|---|---|
| `Open` blocks until it leads | A program that opens its three kernels in turn never opens the second | Reasoning |
| The kernel is one engine | A flipped bit or a 2 s full disk ended the program although two copies were intact | `testbed run lost-machines` and `storage-faults` |
| Operations go to the next engine at once | They ran while it was verifying, and returned `ErrFenced` | `TestThirdNodeJoinsRunningSingleCopies` |
| The next engine starts on a task of its own | A cancel finished a call before its hook was registered | Seed 78 of `lost-machines` |
| A single copy stays one until its restart | A third node could not start, because its first start needs the other two | Review |

Reloading the database inside the engine was rejected: attempts, watchers and queued frames all refer to the old machine. The handle
now opens another engine and repeats each operation that is known to have committed nothing. A commit that reached a majority but not
the local file returns success.

`ErrCommitUnknown` matches `ErrSyncFailed`, on which programs exit. If it followed every context that ended during a commit, each client
that disconnects could cause one. It therefore needs 500 ms without a majority.

## Open as a pinned node

Until b70e4a4, `Open` had its own start, its own sequence of engines, and its own recovery and shutdown, and exchanged no reports. A stored membership
would have had to be built twice. The reconciler now opens every engine. The kernel keeps the registrations and starts each new engine before it
publishes it, so the engine no longer waits for leadership or inherits from a predecessor. What remains of `Open` is policy: only its own
instance may run, its engine waits through a lost majority or a full disk, and a failure that no replica can repair stops the node.

| Version | Failure | Found by |
|---|---|---|
| A pinned node ticks on the ordinary clock | `lost-machines` fell from 2.1 to 0.3 seeds per core-second, since it waits for days. On the alarm that the simulator suspends it has 1.5 | The simulator's summary |
| That alarm is reset under the node's mutex | The simulator's alarm asks the kernel for its error, which takes the mutex | A hang in `lost-machines` |
| A single copy listens before its engine does | It closed the links that arrived while it loaded, and with them a `Hello` that proved its database outdated. Such links now wait | Seed 183 of `lost-disks` at c1825ba |

## Removing a node

A listed node that shuts down keeps its replicas, since it returns. That is unsafe for an autoscaler: it removes the next node a second
later, within the 10 s before the first is replaced, and a group of three has then lost its majority for good. A node from DNS
therefore waits until its replicas are copied. The price is that a rolling deploy of more than three such nodes copies each replica.

## A handler that kills its process

The existing count of unclean exits resets after 10 s, so kills from outside every 6 s would have pinned an instance and made the next
failover wait for a restart. The pin needs two takeovers in a row that died within 1 s, or repeated evidence against one function. The
new leader tells a crash from a lost leadership by whether its connection to the old one has closed.

## Idempotency keys

Rendezvous hashing over the listed instances gave a key a new owner whenever one was added, so a resubmission made a second call.
Asking all instances before each submission costs a read per instance, stops when any is down, and still misses a removed one. `Submit`
uses the key's shard instead, and refuses a service that has neither an instance count nor assigned shards.

## A leader that only its followers reach

The first version handed over after five ticks without a frame from another service. [leaders-that-cannot-serve.md](leaders-that-cannot-serve.md) has its successor.

## What the failover scenario found

About 30,000 seeds found three failures of liveness and one of safety.

| Symptom | Cause | Fix |
|---|---|---|
| `Update` returned nil on a deposed leader, and its rows were lost (seed 2 at `244ee27`) | The batch met the successor's position and was rolled back. It took the previous batch's majority for its own | Each batch resets the flag. `TestDeposedLeaderAcknowledgesNoUpdateThatAFenceRollsBack` |
| A group had no leader after a restart | Two of its three nodes had left DNS, so neither could find the other | Nodes pass on the addresses of their peers. `TestReplicasThatHaveLeftDNSFindEachOtherAfterRestart` |
| A takeover took more than 2 s | The leader's disk filled during a commit that a majority had, and it waited for space | Under `OpenNode`, the engine stops at once and another node takes over |
| An idle instance reported a problem | The report outlived its cause | It is cleared when the instance runs |

The first needs a sync that outlasts a takeover, and a peer whose dial to the old leader is still open. More than 5,000 seeds had passed just before.

Without the stored schema version, the scenario first fails at seed 751, because nodes also report their versions to each other.
`TestStoredSchemaVersionOutlastsARollbackOfAllNodes` restarts all nodes, and fails at once.

## Overload

On 100 overloaded one-core hosts, only 6 of 703 transfers left an instance's own node, which bounds what the node's triggers caused. The
others undid about 750 elections. Once replication's timeouts grow with congestion, though, the node's fixed ones would fire first. The
timeouts of isolation, of a lost quorum and of absence therefore grow by the same factor. That is reasoning: 36 nodes on one shared core,
at a median overhead of 7 s, had one election even without it.
