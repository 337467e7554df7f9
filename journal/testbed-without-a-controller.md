# A testbed without a controller

## Problem

One scenario has to run on a laptop and on hundreds of hosts, survive the loss of any host's power, and
still produce one verdict. A controller would be a second distributed system to keep alive through the
faults that it injects.

## Decisions

- **Every host derives the whole plan from the seed**: instances, shares of the load, and every fault with
  its targets. So each host also knows the other hosts' faults, and can classify its own calls as touched.
  The price is a fixed drain: no host can learn that the others are idle.
- **Lasting faults are a function of the time**, not a sequence of commands. A process that restarts inside
  a partition is partitioned before `Open` asks its witnesses, which is what lets `storage-faults` advance a
  restored copy past its old position.
- **The client lives in the instance process**, because a call is part of the caller's transaction. To keep
  the load an open loop across kills, the index of the next arrival is in a mapped file, and the next process
  submits the missed arrivals with their original times.
- **Storage faults hook SQLite's writes and syncs.** A file size limit gives `EFBIG`, not a full disk, and
  a small file system needs root. Neither was built. The emulated power loss reverts random unsynced blocks;
  real ones were run as well, since the emulation cannot see a missing directory sync.

## What went wrong

- The first report gave a p99 of 57 years: child calls had no scheduled start.
- With 600 processes, peak RSS read 101 MiB, against 24 MiB in the demo. Linux carries a parent's
  `ru_maxrss` through `exec`, so a restarted instance reports at least the supervisor's. Instances now read `VmHWM`.
- `retention` first replayed 4,192 messages and showed 1,686 refusals. The rest were not calls, and never
  reach deduplication. The report now counts replayed calls, so that the two figures have to be equal.
- With retention by time, retained bytes follow the call rate, which a shared machine does not hold: two short
  runs gave storage ratios of 1.06 and 0.92. With the size cap, the ratio is 1.002.
- Starting a fleet at its full rate measured only TLS handshakes: p99 was 3.7 s on 10 hosts, and 0.41 s after
  a ramp (together with a longer resend timeout). Scenarios now have a `warm_up`, whose calls are still checked.
- The first run of 50 million calls had reached 13 million when other jobs exhausted the machine's memory,
  and was abandoned. The second, on two hosts, fell 200 s behind its schedule and would have been cut off by
  the fixed drain. I paused both supervisors, not the instances, until the load had ended. On several hosts,
  choose a rate with headroom or a long `drain_timeout`.
- Two of nine runs with seeds 1 to 3 failed through the testbed's own faults. A host's ephemeral ports began at
  16384, inside the reserved range, so a restart found its port taken. And an emulated power loss ended a restored
  instance while its supervisor expected only a fence.
- The test of a resumed host once left 29 calls unfinished. A killed supervisor's instance exits only when it is next
  scheduled, and holds its database lock until then. The new supervisor used up its three launches on `database_locked`
  and gave up. CPU load alone gave no failure in 48 runs, and CPU with disk load one unexpected exit in 40. With the old instance at
  the lowest priority on a busy core, 5 of 5 runs failed with exactly 29 unfinished calls on the first host. A backoff between launches would
  still let two processes append to one history log. Instead every child inherits a `flock`, for which the next supervisor waits.
