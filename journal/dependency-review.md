# Dependency review

The storage code replaces parts of SQLite's I/O, so it depends on SQLite's internals. A model reviewer who wrote none of it
compared those assumptions with the source of modernc.org/sqlite v1.63.0 (SQLite 3.54.1) and Go 1.26.8. The method was
reading the relevant statements of each function, not whole functions. Only the findings have tests.

## First review: assumptions

| Assumption | Source | Result |
|---|---|---|
| A reader cannot see a running writer's unsynced commit | `walFrames` syncs before `walIndexAppend` and `walIndexWriteHdr` | Holds |
| A failure to grow the WAL index leaves the outcome unknown | The same order | Holds; `Commit` reports `sync_failed` |
| A restarted WAL has a durable header before frames are overwritten | `walFrames` | Holds |
| Rewritten checksums do not validate a commit early | `walEncodeFrame` writes zeros until `walRewriteChecksums` | Holds |
| `ENOSPC` is `SQLITE_FULL`; other write errors are `SQLITE_IOERR_WRITE` | `unixWrite` | Holds |
| A commit that fails with `SQLITE_FULL` has an invalid last frame | `walWriteOneFrame` writes the header, then the page | **Only for appends**; finding 1 |
| `nBackfillAttempted` is set before `SQLITE_FCNTL_CKPT_START` | `walCheckpoint` | Holds |
| Only a complete checkpoint truncates and syncs, which flushes the write buffer | `walCheckpoint` | Holds |
| `Xmodernc_fdatasync` selects `fdatasync` for the process | `full_fsync` | Holds |
| The VFS syncs a new WAL's directory | `unixSync` | Holds, but it ignores that sync's error |
| The page cache is not replaced after the host has initialized SQLite | `sqlite3_config` returns `SQLITE_MISUSE` | Holds |
| Pages of an in-memory database are never unpinned for reuse | `pcacheUnpin` tests `bPurgeable` | Holds |
| WAL index locks do not wait | `unixShmSystemLock` uses `F_SETLK` | Holds |
| macOS builds have no constant for open file description locks | The library defines `F_OFD_SETLK` for darwin | **False**; finding 2 |
| `runtime.entersyscallblock` stays available | Its comment in `runtime/proc.go` | Holds |
| The client's `VerifyConnection` runs with a non-empty chain | `handshake_client.go`, `handshake_client_tls13.go` | Holds |

## First review: findings

1. **A commit reported as `disk_full` can reappear after a crash, if an overwrite can fail for lack of space.** That is
   the case on copy-on-write file systems. If the last frame's header is written, and the missing bytes equal those
   already in the file, such as preallocated zeros, recovery accepts the frame. The crash must precede the next write
   over those frames. With an injected write error, 9 commits succeeded and recovery found 10. `flush` now reads the
   range back, and fails only if it differs. Reporting `sync_failed` instead would stop the kernel on a full disk.
2. **`PinFiles` did nothing on macOS at the time of the review.** The Linux implementation compiles there with the
   library's constant, and both now share it. It has not run on macOS.

## Second review: scope

A second model reviewer, who had written none of the code, read commit 368a1f4: `internal/database` with its SQLite binding,
`internal/store`, `internal/rawio`, `internal/transport`, `internal/certs`, `admin` and the admin API's server and client.
The model reviewer also read the later changes to the first three up to 92c3388, and found no mismatch in them.
The sources were modernc.org/sqlite v1.63.0, modernc.org/libc v1.80.1 and Go 1.26.8. "Documented" marks a row that rests on
the model reviewer's knowledge of the documented behaviour, without a look at the source.

| Assumption | Source or experiment | Result |
|---|---|---|
| `sqlite3_config` may run in the first `Open` | Race detector; `RegisterPageCache` | **False**; finding 3 |
| The `fdatasync` switch and the `fcntl` replacement may | `Xmodernc_fdatasync` is atomic; `unixSetSystemCall` changes one word that others read | Holds |
| libc's `fcntl` passes `F_SETLK` through, as the replacement does | `Xfcntl` | Holds |
| libc's blocking calls release their processor | `___syscall_cp` and `X__syscall3` use `unix.Syscall` | Holds |
| `errno` and the argument stack belong to a `libc.TLS`, not to a thread, and do not move | `X__errno_location`, `TLS.Alloc`, `TLS.Free` | Holds |
| A variadic argument takes 8 bytes; `malloc` and mutexes are thread-safe | `VaList`, `Xmalloc`, `Xpthread_mutex_lock` | Holds |
| The pin locks work beside the library's own open file description locks | Storage tests with `MODERNC_SQLITE_OFD_LOCK=1` | Holds |
| The busy timeout bounds a whole checkpoint, and 0 means no wait | `sqlite3_wal_checkpoint_v2`, `sqliteDefaultBusyCallback` | Holds |
| A checkpoint without the write lock copies frames and returns `SQLITE_BUSY` | `sqlite3WalCheckpoint` | Holds; the write buffer is off then |
| Nobody else writes the WAL while `Open` rewrites it | Test | **False**; finding 4 |
| `transaction_aborted` is the running function's fault | Test | **False**; finding 5 |
| `SQLITE_DBSTATUS_DEFERRED_FKS` predicts `COMMIT` | `sqlite3VdbeCheckFkDeferred` | **False**; finding 6 |
| `SQLITE_FULL` means a full disk | `sqlite3VdbeExec`, `fts5AllocateSegid` | **False**; finding 7 |
| An interrupted read keeps the transaction | `sqlite3VdbeHalt` | Holds |
| A bound buffer may be overwritten before it is bound again | `bindText` and `vdbeUnbind` do not read the old text | Holds |
| The store's statements use their indexes, and are not compiled again for each value | `sqlite3_stmt_status` over 100 seeds and the store's tests | Holds: no automatic index; at most 8% of a statement's runs recompile |
| Distinct strings are distinct `TEXT` keys | Test | **Only in UTF-8**; finding 8 |
| A database that the service created may have other settings | 200 seeds each with `auto_vacuum=FULL`, UTF-16, and pages of 512 B and 64 KiB | Holds. At least seven unit tests with sizes for 4 KiB pages fail at the other sizes |
| Each Go address that SQLite holds is on the heap and reachable; each function address is static | Every `unsafe` conversion of the library; tests with `-d=checkptr=2`, and with `GOARCH=386` | Holds |
| The sync thread's frame is the one that the runtime saves | `entersyscallblock`, `exitsyscall`; the amd64 and arm64 code calls both without a wrapper, also with `-N -l` | Holds |
| The sync thread tolerates the profiler, the tracer, signals, stops of the world, cgo and exit | `sigprof`, `doAllThreadsSyscall`; the stress test below | Holds |
| Writes that TLS makes during a read keep their order; a past deadline interrupts a raw read | Documented | Holds |
| A verified certificate stays valid for its connection | Test | **False**; finding 9 |
| `VerifiedChains` leads to an authority of the kernel | Test | **False**; finding 10 |
| The certificate files can always be read at once | Test | **False**; finding 11 |
| Every API route checks the operator, the token comparison takes constant time, and other origins cannot change state | Documented; the admin tests | Holds |

## Second review: findings

Each has a test that failed before its fix, except the transport's half of finding 9, which was documented behaviour.

3. **The first `Open` raced with the service's use of the library**, in 11 of 100 processes under the race detector, and
   in 0 of 200 after the fix. It also replaced a page cache that the service had registered. The page cache is now installed in
   `init`. Initializing SQLite there too would make the service's own `RegisterPageCache` fail. A goroutine that another
   package's `init` has started could still overlap.
4. **`Open` corrupted the database if another program committed during the rewrite of the WAL.** The rewrite read a
   range and wrote it back without a lock. It now runs inside `BEGIN IMMEDIATE`.
5. **Another program's write lock used up an attempt**, and failed a valid call that had one attempt left. The engine now
   treats it like a full disk. `Update` keeps its documented code.
6. **One function could stop the kernel with `sync_failed`.** `COMMIT` requires a violation count of 0, but the status call
   tests for a positive one. Inserting the parent of a new and an old orphan gives -1. Old orphans are plausible, since
   SQLite enforces no foreign key by default. The binding now repeats the test of `COMMIT`.
7. **An exhausted `AUTOINCREMENT` column counted as a full disk**, which the engine retries without limit. `SQLITE_FULL`
   from a function's statement now means a full disk only if the latest write to the WAL failed.
8. **In a UTF-16 database, the idempotency keys `"\xfe"` and `"\xff"` named the same call.** Names that the conversion
   would change are now blobs there. Using blobs everywhere would need a new format version, and refusing such a database
   would lock out its owner.
9. **Connections outlived an expiry and the removal of an authority**, those of operators included. The transport now
   verifies its peers every 10 s, with cryptography only once per connection, rotation or expiry. A timer per connection
   would miss a changed CA file. The admin handler verifies each request, and closes the connection when it refuses one.
10. **On the service's own server, any authority that this server trusted could issue an operator certificate.** The
    verification of finding 9 uses the kernel's CA file. Under `Config.Insecure` there is none, and the server decides.
11. **A stalled read of the certificate files blocked every handshake.** Handshakes now share one read, and wait at most
    250 ms from its start. Reading only in the background would break the promise that a new connection uses replaced files.

## The sync thread under stress

A temporary test ran two sync threads for 6 s and compared each write with the file. Meanwhile it started and closed further
threads, ran the CPU profiler at 2 kHz and the tracer, collected garbage, dumped goroutines, changed `GOMAXPROCS`, sent three
signals to every thread, called `Setgid` and started processes. It exited with a thread running. The ten configurations were:
no cgo, external linking, `cgocheck2`, PIE, `checkptr`, `gccheckmark`, `-N -l`, and three with coverage. Fuzzing builds ran a
smaller test. Nothing ran on arm64.

One configuration crashed in `runtime.Stack`, in 2 of 32 runs. Wrong guess: that the thread's `entersyscallblock` was the
cause. A program that imports only the standard library crashes with the same two stack traces if it calls
`runtime.Stack(buffer, true)` in a loop under the tracer and signals: in 3 of 8 runs with `-N -l`, and in 1 of 10 optimized.
With the tracer but no signals it crashed in 1 of 18, and with a loop of `entersyscallblock` added in 0 of 8. Without the
tracer, 18 runs passed. So this is a fault of Go 1.26.8, whose cause was not traced. The thread's own test combined the tracer
with stack dumps, and now runs them separately.

## Third review: the changes since the first release

A third model reviewer, who had written none of the code, read the library's changes from 368a1f4 to 454817c. `walCheckpoint`,
`sqlite3WalCheckpoint` and `walRestartLog` were read whole. Nothing that loses data was found; finding 15 was a wrong answer.

| Assumption | Source or experiment | Result |
|---|---|---|
| The library has the fix of the WAL-reset bug | `walCheckpoint` compares the live salt under read lock 0; a test requires 3.51.3 | Holds |
| The copier copies only synced frames | It reads up to `mxFrame`, which a commit publishes after its sync, and it syncs the WAL first | Holds |
| The WAL never restarts over unsynced copies | An overtaken checkpoint leaves `nBackfill` below `mxFrame`; a complete one publishes it after its sync | Holds |
| A passive checkpoint does not make a commit busy | It holds only the checkpoint lock and read lock 0 | Holds |
| A power loss during a copy loses no commit | New test: an image with random unsynced sectors at every sync | Holds. An early version failed 7 of 10 runs if the copier published before its sync |
| `Backup` and `Close` are safe during a copy | New tests | Holds |
| No pointer to a call or run survives its reuse | Every field and closure that can hold one. In 4,500 seeds of three scenarios, released objects were kept zeroed, never reused, and checked for writes | Holds |
| No pointer survives the reuse of a watcher, an `Update`, a request or a decoder | Reading | Holds |
| goccy refuses malformed JSON as `encoding/json` does | 300,000 documents with one changed byte or a truncation; 700,000 nested objects | Holds |
| A format 1 row decodes without the new fields; a version 1 peer gets no new message | Reading; the fixtures; the audit's rolling upgrade | Holds |
| GC keeps an open pack while a closed call refers to it, and no read sees its stale records | Reading: no pack spans `tail_start`, and the sweep stops at the bucket of the first closed pack | Holds |
| An abandoned dial hides no peer's objection | The peer's `Hello` is queued before the dial's error | Holds |

12. **A delayed start report counted as latency.** One such sample weighed as much as ten open calls, so six long calls went to two
    idle callees as 5 and 1. A bound call never moves, so under a concurrency limit it would wait beside an idle instance. For a long
    handler only the excess over the delay now counts. The price is that differences below 100 ms no longer steer such calls.
13. **A large late result or record page no longer got its own frame**, and its session kept a buffer of that size.
14. **The test of a repeated partial checkpoint raced with the copier**, and reported corruption in 1 of 150 runs because it zeroed a
    synced page. It also passed without either call of `ResetCheckpointProgress`, since each hid the other. Each now has a test.
15. **Listings could miss a packed call with a short request.** The closed pack left out the first occurrence of the request's
    bytes, which could be in the method name or the id, and the fast filter read zeros there. It now leaves out the request itself.

The WAL's write buffer was four times as large as the sync thread can use, and is now 128 KiB. That was not timed.

## Fourth review: 454817c to 9e9d5b0

A fourth model reviewer, who had written none of it, read every change to the code. 9e9d5b0 is the last reviewed commit.

| Assumption | Method | Result |
|---|---|---|
| A `DrainWait` may be replayed or arrive at any time (aac2219) | New scripts | Findings 16 and 17 |
| Timers that wait for earlier frames cannot starve (bcdd43d) | Reading: frames keep their order, each batch takes at least one input, and attempts get only every second turn | Holds. Deadlines and attempt timeouts are late by the age of the oldest queued frame |
| `probePeer` can share the peer's timer (683b056) | Reading: a failed connection arms it again, and a new session stops it | Holds. A drain's first notice can wait for one probe interval |
| A marker window that grows after every acquittal stops no healthy run (2dd9586) | 12 simulated runs without steps, each under 1,000 kills at random intervals with a mean of 0.3, 2 or 20 s | None failed |
| A drain's traces cannot become a busy loop (a111e4d) | Reading: `visitRun` allows one per run and 100 ms, and `computeBackoff` takes any count | Holds |
| The delta's request offset is exact (f1f4de7); the handshake changes only remove code (7265274, 1de6b83) | Reading | Holds |

16. **A replayed `DrainWait` reopened a finished drain.** For 4 s the instance sent `DrainNotice` again, which lets a peer bind a call
    to an instance that is about to be removed. It is now ignored after the peer's `DrainAck`, and if it predates the session.
17. **A draining instance that shut down reconnected in a loop**, 45 to 49 times in one grace period. It can only send `Drain`, and each
    `DrainWait` in answer closed its sessions. An instance that runs nothing now ignores the message.

The first test of finding 16 passed without the fix, because no peer had a reason to reconnect. It now has a waiting call.

## Noticed, not tested

- A `View` that waits for a lock ignores its context for up to 2 s.
- While another program holds the write lock, each pending input makes the writer wait its own 2 s.
- An error from a virtual table's sync method at `COMMIT` would stop the kernel. Six attempts with FTS5 produced none.
- Between a failed writeback of a partial checkpoint and the sync that reports it, a read can get an old page from the database file,
  if the page cache has already dropped the new one. SQLite's own checkpoints have the same window.
- Delayed start reports also raise the estimated round trip, by up to 100 ms. That only postpones probes.
