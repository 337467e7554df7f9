# The duration of CI

**Problem.** `.ci/run` took 26 minutes on 32 cores. Its steps ran one after another, and the simulator's race tests took about 20 minutes on one core.

| Option | Result |
|---|---|
| Fixed sets of cores for simulated and real time | Not tried. Either set would idle once its steps had ended, and the split would not fit a machine of two cores |
| **All steps in simulated time at once, under `SCHED_IDLE`** | Chosen. They get the CPU time that the steps in real time leave. The first run took 15 min 12 s and 309 core-minutes, beside other work |
| **One process for each race test** of a slow package | Chosen. All nodes of a process share the mutex of the SQLite driver's allocator, which the race detector saturates. In one process, `callkerneltest` took 504 s, `database` 400 s, `sim/groups` 320 s and `apitest` 223 s |
| One executable with a switch for each mutation | Not tried. The mutations are the largest step, but the switches would be in product code |

**What failed.** The checks of the trace hashes were first in the queue of the scenarios. They use one core, and under the load of the mutations they held that queue for 10 minutes.
They are steps of their own now. The move of the black-box tests left two mutations without their tests, which only the full run showed.

**Scripts.** CI selected them through the known issues, so each fix removed its script from CI. `.ci/reproductions` keeps those, and adds the scripts of the documented limits.

**Disk.** Each mutation and each script harness adds its build to Go's cache. Several full runs from different checkouts filled 68 GB.

## The tail of the run

With the next features a run took 14 min 19 s and 326 core-minutes. After 10 minutes only two steps were left, with 12 processes: the race tests of the simulator and of
`callkerneltest`. All idle threads have one weight, so a step with few threads had got a fraction of a core for each.

| Option | Result |
|---|---|
| **More processes for the simulator, and `nice` 10 for the two steps with few threads** | Chosen. The simulator's plain tests also left the chain in real time, which they had held for 5 minutes |
| **One process for each race test** of the CLI, `integration` and `callkernelhttp` | Chosen. Their tests wait for product timeouts, and shared the allocator's mutex |
| `GOGC=300` for the idle steps | Not tried. The simulator's heap grows without bound from 400 on |
| Fewer simulated hours in the longest test of `callkerneltest` | Rejected, since that changes its workload. A seed takes 10 s without the race detector, half of it in the nodes' reconcilers |

The next run had further features, 56 more scripts and a cold build cache. It took 13 min 48 s and 381 core-minutes, but two failures skipped most race tests in real time.
That is 86% of the cores' time, so mainly less work shortens it: the mutations took 104 core-minutes, the scenarios 78, the scripts with their builds 51, and the race tests of
the simulator and `callkerneltest` 74. A lane now continues after a failed step, and the race tests and mutations no longer repeat `go vet`.

A later cold run took 18 min 23 s and 467 core-minutes, with other work beside its first minutes. The mutations took 124 of them. A mutated `protocol` builds in 103 core-seconds, in 59 without inlining and
debug information, and in 59 without optimization too. The last made seeds 24% slower, so the testbed of a mutation now has only the first two changes. Its trace hash is the same.
