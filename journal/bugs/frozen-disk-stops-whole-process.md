- **Rule:** Each store to a shared mapping follows a `pwrite` of zero bytes by at most 2 ms (`base.FreezeProbe`). A freeze blocks writes a grace period of RCU before it protects pages, so the thread
  waits in that system call. My first version missed the store when a database closes, which is what a frozen leader does next: 7 of 16 freezes had a thread in that fault. The program counter in
  `/proc/PID/task/*/syscall` found it. Afterwards no thread faulted in 40 freezes, and no `Submit` took over 1.1 s.
- **Cost:** Up to two system calls per commit, and at most one per 2 ms and file or connection. On three busy cores, `sparse` took 0.7, 0.8 and 6.6% more CPU when saturated. At a tenth of the rate
  it took 12% and 5% more, and 6% less. A probe before every store had passed too, in 48 freezes.
- **Limit:** A thread that is preempted for milliseconds between the probe and its store, just as a freeze begins, still faults. So can one whose page is under writeback on a stalled device.
- **Rejected:** The index in anonymous memory. By SQLite's design, another program that reads the database would build its own, see no lock on it, and read pages
  that a checkpoint overwrites. A `-shm` link to tmpfs fails, since SQLite opens that file with `O_NOFOLLOW`.
- **Not built:** The log's write as the probe. The frames would have to reach the mapped WAL after the commit instead of before it, which would save the cost.
- **Test:** `testdata/bugs/pairs/frozen-disk-stops-whole-process`, which failed without the rule.
