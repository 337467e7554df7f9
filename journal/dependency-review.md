# Dependency review

The storage code replaces parts of SQLite's I/O, so it depends on SQLite's internals. A reviewer who wrote none of it
compared those assumptions with the source of modernc.org/sqlite v1.63.0 (SQLite 3.54.1) and Go 1.26.8. The method was
reading the relevant statements of each function, not whole functions. Only the findings have tests.

## Assumptions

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

## Findings

1. **A commit reported as `disk_full` can reappear after a crash, if an overwrite can fail for lack of space.** That is
   the case on copy-on-write file systems. If the last frame's header is written, and the missing bytes equal those
   already in the file, such as preallocated zeros, recovery accepts the frame. The crash must precede the next write
   over those frames. With an injected write error, 9 commits succeeded and recovery found 10. `flush` now reads the
   range back, and fails only if it differs. Reporting `sync_failed` instead would stop the kernel on a full disk.
2. **`PinFiles` did nothing on macOS at the time of the review.** The Linux implementation compiles there with the
   library's constant, and both now share it. It has not run on macOS.

## Noticed, not tested

- `sqlite3_config` and the `fcntl` replacement are not thread-safe. The first `Open` can race with a host goroutine that
  uses modernc.org/sqlite at that moment.
- Each handshake reads the certificate files under one mutex, so a stalled disk also stalls new connections.
- Certificates are checked only in the handshake, so an open connection outlives their expiry.

## Not reviewed

`internal/store`, modernc.org/libc, busy handling, the transport beyond its socket and handshake, admin's authorization,
the `unsafe.Pointer` conversions, and the sync thread's interaction with the runtime's profiler and tracer.
