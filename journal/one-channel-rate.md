# 20,000 calls a second on one channel

## Problem

`retention` was published as a result with three replicas, but each of its services had one node, and so one copy. With three nodes each, it finished
17,948 of 20,000 calls a second on 32 idle cores, of which it used 2.2. The caller's writer was on a CPU for 84% of the time.

I expected GC or the wait for the majority. GC did not show in the profile. JSON took 28% of the writer: it encodes each request, and decodes it again for `OnResult`.

## Changes

Each row adds to the one before. They are single runs of a variant without faults and above capacity, on 4 cores of a shared machine and tmpfs.

| Change | Writer's CPU, µs per call | Calls/s |
|---|---|---|
| None | 46.4 | 18,409 |
| The one-pass decoder accepts `time.Time` and `UnmarshalText`. One omitted `CallID` field had sent the whole type to `encoding/json` | 44.6 | 19,135 |
| Omitted fields are collected in a slice instead of a map, and not below a struct that `omitzero` omits | 41.7 | 20,555 |
| The same binary, later, on a less busy machine | 32.2; 32.2 | 25,355; 26,622 |
| A reader clears a full page cache, alternating with the previous row | 30.1; 29.7 | 26,919; 26,518 |

The last change was a surprise: the writer read its tables' root pages from the file for each `INSERT`. This build of SQLite gives all caches of a process one
LRU list and one limit. A full cache recycles the oldest page of any connection, so the scan that measures storage took the writer's pages. The writer then refilled
its own part, the sum exceeded the limit, and from then on SQLite freed each clean page as soon as it was released. Any `View` of over 2 MiB did that to a service.

| Option | Verdict |
|---|---|
| Separate caches | A process-wide setting |
| `PRAGMA shrink_memory` | It frees the pages of every connection in the process. The reader of replicas used it, and no longer does |
| Close the reader | It loses its statements |
| `SQLITE_FCNTL_RESET_CACHE` after a snapshot that has filled its cache | Chosen. The next commit would invalidate that cache anyway. The writer still misses while the scan runs |

## Result

Three full runs on 32 idle cores finished 19,994; 19,995; 19,994 calls a second, with a p99 of all calls of 121; 240; 166 ms.
The margin above that rate was not measured there. The next gain would be to run a batch while the previous one waits for its majority.

`cancel-race` needed nothing. Its 1,989 cancels a second had been read as a miss, but the seed offers 1,998 calls, of which 1,997 finish in time.
