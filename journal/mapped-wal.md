# A leader's commit without system calls

## Problem

Any ordinary system call wakes Go's monitor thread, which then polls every 20 µs until all processors are idle
([thread wake-ups](thread-wake-ups.md)). That thread took 14 to 18% of `sparse`. A leader's commit made six such calls besides those of the
log and the sockets: four to lock a read mark of the WAL index, one to write its frames, and one to write the commit's header once the
majority had it. Other programs may read a leader's file at any time, and expect every commit that has returned.

## Locks

A leader retains the write lock and the checkpoint lock, so nothing can disturb its own snapshots. Its VFS grants their read locks without the
operating system, and refuses the lock with which SQLite would advance a read mark, so SQLite uses an older one. Checkpoints and restarts
of the WAL still take every lock, since they must see the other readers.

## The WAL

| Option | Result |
|---|---|
| Frames in memory, written in the background | Not built. The shared index would name frames that the file lacks, and a private index shows other programs an old state. |
| `RWF_NOWAIT` | Not built. ext4 has had no such buffered writes, and elsewhere they fail when the file's timestamp must change. |
| A raw `pwrite` | Rejected before: a stalled disk would block garbage collection. |
| A plain shared mapping | A page fault reserves blocks and can wait for the disk with its processor, and a full disk raises SIGBUS. |
| **A mapping whose pages `MADV_POPULATE_WRITE` makes writable first** | Chosen |

That call is an ordinary one, covers up to 512 KiB, and returns an error where a store would raise a signal. Writeback makes pages read-only again, so the
range is used for at most a second, and neither during nor after a sync of the replica. A store can thus fault only if the kernel has cleaned its page by itself
within that second. SQLite's `-shm` file has always
had that risk, with no such limit. SIGBUS becomes a panic of the goroutine, and the write is repeated with `pwrite`, which reports the error.

Large writes, rare writes, other systems and kernels before 5.14 use `pwrite`. A leader also no longer appends zeros to its WAL, which only
makes syncs cheaper. The cost is the WAL's 4 MiB in the resident set, which were in the page cache before.
