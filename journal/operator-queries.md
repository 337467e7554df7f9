# Answering "where is this call?" without a central store

## Problem

An operator has a call id and 600 instances. The id is an epoch and a counter, so it does not name its caller. Records are opaque
blobs in one append-ordered table, because each further index would dirty another page in every commit (storage-layout.md). A long
read also blocks checkpoints, so a slow query would harm the writer.

## Finding a call

| Option | Outcome |
|---|---|
| Put the instance name in the id | Not built. It lengthens every stored and sent id for a rare query |
| Cache a map from epochs to instances | Not built. Every restart adds an epoch, so it needs a broadcast to fill anyway |
| Ask every instance, and stop at the first answer | Chosen. 204 to 266 ms for 600 instances on 6 cores, about the same as `status` |

The caller's record has the callee and the run id, so the second side is one primary-key read. Without a run id, or with the caller
down, the callee scans its unacknowledged runs. A call is reported as unknown only if every instance answered; otherwise the error
names one that did not. Commands with many ids broadcast once per epoch.

`status` uses a summary of constant size, because full statistics have a row per peer and would be quadratic in the fleet.

## Listing

No index was added. Open records are the union of what the kernel already keeps: the resident table, the tail, and the backlog,
ordering and timer indexes. The last two are not sorted by id, so each pass over them is linear. The scan therefore reads the table
directly while open calls are dense, and skips through the indexes when they are sparse. Each batch of 2,048 rows is one snapshot,
and a request returns a cursor after 500 ms.

| One open call among 5 million finished ones, 6 cores | Time |
|---|---|
| Decoding every record | 15.2 to 20.5 s |
| Through the indexes | 42 to 58 ms |

A filter with a final state has no such index. After each batch it now skips ahead without copying or merging records.

| A state that nothing matches, among 5 million records, on a shared machine | Time |
|---|---|
| Decoding every record | 16.4, 17.2 and 27.7 s |
| Decoding every record into one reused struct | 6.0 s, two thirds of it in the decoder |
| Decoding only the state first | 1.9, 1.9 and 2.5 s, alternating with the first row |

A table of the states in each block of ids would answer in milliseconds. It was not built, since it adds writes to commits and helps
no filter by method or peer.

With a backlog of 1 million calls and 100,000 timers, listing the oldest
took 61 ms, and 381 ms when the timers had to be skipped. While all 1.3 million rows of that database were scanned in a loop, the
application's `Update` had a median of 1.2 to 1.5 ms against 1.1 to 1.3 ms before, and a p99 of 4.5 to 9.1 ms against 4.0 to 9.6 ms
(3-second windows of one run, on a shared machine).

## What failed

- The first log record of a cancel listed its ids. Cancelling 1 million calls wrote 2,000 lines of 12 KB into the service's log,
  and the command printed a table of 1 million rows with 860 MB of memory. Both now give a count and a sample. That cancel took
  99 s, and raised the application's p99 to about 21 ms (27 ms in the worst of the first nine windows).
- `status --database` first printed a killed instance as "active". It now prints "stored:active".
- Which child a handler awaits is not stored. The diagnosis therefore says that a child is open, not that the parent waits for it.
- A rejected or abandoned run is stored as failed, and the first diagnosis would have read that as "no effect". Such a run is now
  marked inconclusive.
