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

Large writes ([until bcde1ee](short-commit-path.md)), rare writes, other systems and kernels before 5.14 use `pwrite`. A leader also no longer appends zeros to its WAL, which only
makes syncs cheaper. The cost is the WAL's 4 MiB in the resident set, which were in the page cache before.

A leader on a real file system of 1 MiB accepted and refused the same commits with the mapping as without it: 213 and 2,787.

## Gains

`sparse` with six instances per variant, all at the same time on six cores of a loaded machine, at bc9394e. Cells are µs of CPU per call.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Neither | 4,319 | 4,468 | 4,402 |
| No read locks (8ba73e4) | 4,291 | 4,366 | 4,335 |
| + the mapping (6299493) | 4,101 | 4,156 | 4,097 |

I had expected more. The log's `io_submit` can block, so it is an ordinary call, and causes 3.7 of the 3.8 remaining wake-ups of the monitor thread per call.
The WAL causes 0.05, a follower's step 0.02, and the check for deleted files 0.014, which therefore stays. Alternating runs varied by more than the gains.

## Followers and rotation

Figures are shares of a profile's samples, from one pair of runs unless two are given.

| Change | Before | After |
|---|---|---|
| A busy follower keeps its decompression buffer, which a `sync.Pool` lost between ticks (a8b9c08): applying, in `dense` | 3.9% | 2.7% |
| A follower applies a stream of small commits once a second, up to 256 KiB (38e93fe): applying, in `sparse` | 1.7% | 0.7% |
| A rotation syncs a leader's database after its checkpoint, and no longer before it too, which wrote the whole WAL (3cad083): syncing, in `sparse` | 0.31%; 0.42% | 0.14%; under 0.12% |

## What remains

Storage takes 11% of `sparse` and 22% of `dense`, with a flat profile. In `sparse`, copies of pages take 0.5%, making the mapping writable 0.5%, the diffs 0.6%, checkpoints 0.3%
and the WAL's checksum 0.2%, so I left the checksums, the diffs and the statements as they are.

- **A WAL of 250 frames instead of 1,000** gained nothing: 3,979, 3,911, 3,762 µs against 3,954, 3,903, 3,802 in `sparse`, and 161, 152 against 159, 148 in `dense`.
- **Not tried:** in `dense`, a reused free page is read on all three nodes for a diff that saves little, which is about 1.5%. SQLite's `pcache1TruncateUnsafe`
  takes 0.85% at the end of commits, probably because a rebalance that renumbers pages makes it visit the whole cache.
