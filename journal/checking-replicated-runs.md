# Checking runs whose instances move

## Problem

The checker compares what clients observed with the rows of the final database. It assumed one process per instance, with both on one host.
With failover, an instance's observations are spread over the nodes that ran it, its rows are wherever it ended, and a destroyed machine takes
its observations along. Hosts still exchange only summaries of 48 KiB.

## One host

Each opening of a kernel (an activation) has a log of its own, and the logs are read in the order of opening. I first meant to merge by
timestamp. That is wrong: a paused leader records a state long after it read it, which looks like a decreasing revision.

Nothing records a loss for a replicated instance, and `Options.IsReplicated` discards one if it is given. Every exemption hangs on a loss.

## Several hosts

| Option | Why not, or cost |
|---|---|
| Store observations in the replicated database | A lost commit would take its own evidence along |
| Send the logs to the final host after the run | Needs a channel that broken links defeat, and a destroyed host has nothing to send |
| Check each host's observations against its own replica | The replica can have moved away, or lag |
| Cancel confirmations against rows in the sketch | A kill leaves rows without confirmations, in unbounded number |
| **Per epoch, the count and the last counter of confirmed calls against those of the rows** | 35 bytes per activation. Finds any lost suffix, which is what a log loses. |

Effects are compared with results through the digests, from rows alone. A failed or cancelled run has no row, and its callee's observation can
be missing or doubled. Dropping that comparison would have weakened G2, so the caller records such results as they arrive, and compares on its host.

What is weaker than on one host: revisions, cancel outcomes and cancel confirmations that were observed on a host where the instance did not end
are not compared with its rows. Refusals, failed lookups and in-doubt states from there are checked.

The final host is whichever confirms a read 3 s before the end. Using the last activation at shutdown fails, because hosts stop at slightly
different times and hand their instances to each other. `Merge` reports an instance with two such hosts. One with none is checked in its best replica, and
a destroyed host's totals come from its witnesses; [testbed-figures.md](testbed-figures.md) has both, and the later definition of failover time.

## The load has to move too

Arrivals were counted in a file beside the history. A successor on another host, or a replaced machine, has only the database. Call rows carry
their scheduled time, so it reads the last 8,192 rows and starts the arrivals that are missing, with their original times. Dropping the arrivals
that met `ErrMoved` would have been simpler, and would have hidden exactly the calls that a handover delays. They are recorded as rolled back,
so the checker also verifies that `ErrMoved` committed nothing.

## Failover time

It runs from the planned start of the fault, which is early for a kill at a commit point. On one host, it starts no earlier than the first call
that waits. An instance that never moves has no takeover and would leave the maximum at 0, so `failovers_missed` counts those.

## The replicated floor

Each node has one log, which holds its own records and those of the node before it. A first design waited for the follower inside the commit.
That deadlocks in a ring, since each follower is also a leader. A second log for replicas would avoid it, but doubles the syncs that the
floor may share, and so flatters the kernel. The commit therefore syncs and sends in parallel, and the last acknowledgement releases the
outputs. With one call at a time it makes 3, 6 and 9 syncs per call for 1, 3 and 5 replicas (`TestFloorSyncsEachWriteOnAMajority`).

## One open loop

Scenarios and benchmarks now share `loadgen.OpenLoop`. Scenarios wake by a timerfd and reuse goroutines. Giving that to `sparse` would lower its
CPU time and latency without any change of the kernel, so it stays a switch. The generators of payloads and keys stay apart, since either one's
draws would change the other's work. A test pins the digest of 961 planned calls to the value computed at 79e4adc.

## What the first runs found

All ran on a 32-core virtual machine that other jobs kept at a load average of 40 to 200, mostly with the data on a tmpfs.

| Run | Finding |
|---|---|
| `lost-machines`, `storage-faults` | A kernel from `Open` ended its program when its own replica was damaged or its disk was full |
| `upgrade`, `autoscale` | Snapshots of 4 MB were sent again each second, so an empty node needed 4 s to start |
| `overload` with replicated senders | On its first start each of 900 nodes contacted all others, and none started within a minute |
| `failover-silent` | Four false G1 violations: the workload took `ErrCommitUnknown` of a cancel for a lost call. A kernel that waits also reset the testbed's counters. |
| `storage-faults --replicas 1`, seeds 3 and 4 | The stand-in for an operator waited for abandoned runs, which in turn wait for it |
| `autoscale` | A durable sleep that resumed in a new attempt counted as overhead |

On a machine without other jobs, three runs at d5eaa48 had a slowest failover of 0.16, 0.17 and 0.30 s (`failover --duration 50s`), and
`rolling-deploy` beside it an `all_p999_ms` of 135, 170 and 227. One run of `rebuild` on the busy machine copied 5 GB in 68 s. The receiving node
peaked at 73 MiB and the sending one at 139 MiB, and p99 was 211 ms meanwhile, against 164 ms for all untouched calls of the run.
