# `OnAbort` waits for the previous leader

**Problem.** A partitioned leader's attempt worked for 15 s, and the next leader committed `OnAbort` in the meantime. The undoing then preceded the work.

No system can exclude that: a partitioned leader looks like a destroyed one, and no lease recalls a request that was sent. A bounded wait makes it rare.

| Option | Result |
|---|---|
| Always wait a minute after a failover | Needless after a crash whose process has restarted, and misses an attempt that outlasts a planned move |
| Do not wait if the connections were closed, or a new one is refused | A proxy or a firewall does both too. An early hook repeats no commit but can leave outside work standing, while a late one only costs time |
| **Wait until the previous leaders report no attempt, or their nodes have a new process, for at most a minute** | Chosen |

A node's report lists the instances whose stopped kernels still have an attempt. Nothing is stored, so a node that starts during the partition knows no previous leader, and does not wait.
A process that disconnects in its own shutdown counts as ended, since each scale-down would otherwise delay hooks. b445def9 reports only whether it runs the instance.

The wait applies to every run from before the takeover, also one that was sleeping. Tracking which of them had an attempt would have to survive evictions and further takeovers.

**Cost.** About 100 lines. After the loss of a machine, the abort hooks of its runs start up to a minute later.

**Test.** `TestOnAbortWaitsForAttemptOfPreviousLeader`.
