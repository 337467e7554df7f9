- **Rule:** A store to a shared mapping follows a `pwrite` of zero bytes by at most 2 ms (`base.FreezeProbe`). A freeze blocks writes a grace period of RCU before it protects pages, so the thread
  waits in that system call. My first version missed the store when a database closes, which is what a frozen leader does next: 7 of 16 freezes had a thread in that fault. The program counter in
  `/proc/PID/task/*/syscall` found it. Afterwards no thread faulted in 40 freezes, and no `Submit` took over 1.1 s.
- **Cost:** That ordinary system call in every commit woke the runtime's monitor thread: `sparse` took 6 to 10% more CPU, and `capacity` 4%. So a commit now asks `cachestat`, which cannot block,
  whether its pages of the WAL are still dirty, and probes only if not. A freeze cleans them all. No thread faulted in 14 more freezes, and the script passes. Before Linux 6.5, each commit still probes.
  A run of `sparse` with 4,700 calls had 1,490 probes, those of its start included. The remaining CPU time was below the noise of a busy machine.
- **A missed store:** The script failed in one of five runs on a loaded machine, with six threads in the fault, which was first taken for the race below. But a leader stores its checksums in the
  index after the wait for the majority and before the write to the WAL that probes. So every commit faulted whose own log was synced before the freeze and whose acknowledgement came after it. With the followers
  stopped across the freeze, 2 to 4 threads faulted at that store in each of 6 freezes. It now asks `cachestat` about the index's first page, and probes if that is clean: no thread in 6 freezes.
  The time of that one more call per commit is not measured.
- **Limit:** A thread still faults if the freeze cleans its page just after the check. So can one whose page is under writeback on a stalled device.
- **Rejected:** The index in anonymous memory. By SQLite's design, another program that reads the database would build its own, see no lock on it, and read pages
  that a checkpoint overwrites. A `-shm` link to tmpfs fails, since SQLite opens that file with `O_NOFOLLOW`.
- **Test:** `testdata/bugs/replication/frozen-disk-stops-whole-process`, which failed without the rule, and `frozen-disk-during-commit` beside it.
