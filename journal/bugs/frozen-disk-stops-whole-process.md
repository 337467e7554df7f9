# A frozen disk stops the whole process (open)

- **Found by:** the model tester `pairs`, after the [fix for one idle instance](submit-at-frozen-leader-ignores-timeout.md) (b617c8fe). 0579392 fails too.
- **Symptom:** During an `fsfreeze` of 7 s at a node with load and 24 instances, a `Submit` with a timeout of 100 ms returned after 7.1 s. Other nodes took over, and no effect was lost or repeated.
- **Cause:** Threads wait in `ext4_page_mkwrite`, in a store from Go code to a shared file mapping. Those are SQLite's WAL index, the `-shm` file, and a leader's [mapped WAL](../mapped-wal.md).
  Without the second, the script still failed. With the index also in anonymous memory, no `Submit` took over 1.1 s in 12 freezes.
  The runtime cannot stop these threads, so its next garbage collection stops all others until the thaw. With `GOGC=off` and a `GOMEMLIMIT` of 1500 MiB, the same
  threads waited, but no `Submit` took over 1.1 s in six freezes. In the seventh one took 6.2 s; whether the limit had started a collection was not measured.
- **Failed attempt:** `madvise(MADV_POPULATE_WRITE)` on the index after each lock, write and sync, so that the thread waits in a system call. No thread waited in Go code
  any longer, but a `Submit` still took 6.5 s in the first freeze. Probably that call holds the lock of the address space, which the runtime needs to map memory.
- **Attempt that passed, and is not merged:** A `pwrite` of zero bytes to the `-shm` file after each index lock, index mapping, write and sync of SQLite. A freeze blocks
  writes before it protects pages, so the thread waits in that call. No `Submit` took over 1.1 s in 36 freezes without the mapped WAL, and in 12 with it.
  It narrows the race and leaves the cause: a thread that is preempted between that call and its store still faults. It does nothing for a device that stalls
  without a freeze. It adds system calls to every read and commit, whose removal had saved 14 to 18% of `sparse`; its own cost was not measured. It is the next fix to try.
- **Rejected:** The index in anonymous memory. By SQLite's design, another program that reads the database would build its own, see no lock on it, and read pages
  that a checkpoint overwrites. A `-shm` link to tmpfs fails, since SQLite opens that file with `O_NOFOLLOW`.
- **Test:** `testdata/bugs/pairs/frozen-disk-stops-whole-process`, which is expected to fail.
