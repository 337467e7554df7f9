# Checking the files' paths without waking the monitor thread

## The problem

A commit checks that the database and its WAL still have their paths, and each batch of the log checks its file ([A24](bugs/a24-deleted-database-confirms-commits.md)).
Those were about ten calls of `os.Stat` per call at low load. Each is an ordinary system call, which wakes the runtime's monitor thread ([raw-io.md](raw-io.md)).

## Options

| Option | Verdict |
|---|---|
| The link count from a raw `statx` at each write, and the path once a second | A prototype saved 8% of the CPU. It confirms commits for a second after the file or a directory above it was moved |
| A raw `statx` of the path | It can block on a network file system, or on the directory's block after a deletion, and the runtime cannot stop a thread in a raw call |
| inotify | A user has 128 instances by default, and it misses a replaced symbolic link or mount |
| **A raw `openat2` with `RESOLVE_CACHED` and `O_PATH`, a raw `statx` of the result, and `close`** | Chosen. Linux refuses that lookup instead of blocking, and an open file keeps its path in the cache |

Any answer but "the same file" falls back to `os.Stat`, so the verdicts are exactly the earlier ones. That includes kernels before 5.12 and sandboxes without `openat2`.
Closing an `O_PATH` descriptor keeps SQLite's POSIX locks, which a test asserts.

The three calls are 1.3% of the profile of `capacity` at 2,000 calls a second per core, and wake no thread.
