# Storage layout

## Problem

At 56 calls a second an instance commits almost every step alone, so the pages dirtied per commit
matter. A plain design dirties four: the record, the channel (sequence number or received set), the
commit counter, and an index of open records. It also has to restart quickly beside five million
finished records, and keep a million waiting calls out of memory.

## Decision

- Calls, runs and commits share one rowid table and one counter. A commit row carries the changed
  channels, so it lands on the page that the new record has dirtied anyway, and its rowid is the
  commit index for free.
- The channel table and the index of resident records are brought up to date once per segment of
  2,048 writes. `Open` reads them, and replays the tail.
- The tail lags one segment. The first draft indexed whatever was open at the end of a segment,
  which under load is every call in flight: an insert and a delete for calls that live 5 ms.
- An ack does not rewrite its run. The next commit row lists the released ids, two bytes each.
- Calls that wait (backlog, delay, ordering) are on disk only, behind four `(key, call)` tables.
- GC is a range delete per segment. Retention counts from the commit that closed a record, not from
  its creation; otherwise a 30-minute call would be retained for half as long as promised.
- Payloads over 1 KiB have their own table, so a progress report does not rewrite 4 MiB.

The textbook four-table schema was not built: earlier measurements put it at twice the CPU from
eight steps per commit upward.

## Wrong guess

The age at which an unfilled segment ends was first counted from `Open`. An instance with little
traffic that restarts more often than every four minutes then never ended a segment, and kept records
until 2,048 writes had accumulated. An API test that restarts with a later clock found it. Each
start now ends the segment.

## A row per call against a log record per commit

Rows cost a short call three statements and two deletes: `Store.Save` had 11% of the CPU of `bench dense`. The figures
are µs of CPU per call, from variants that ran at the same time (method in storage-speed.md).

| Layout | Rows, same rounds | Variant | |
|---|---|---|---|
| One log row per commit, indexed in memory, without recovery or compaction (8414caa) | 110, 101, 113 | 95, 90, 97 | An upper bound; other processes cannot read it |
| Packs, first version | 101, 112, 110 | 98, 111, 112 | No gain |
| Packs, with the tail kept on a busy instance (26132ab) | 89, 92, 96, 99 | 82, 87, 86, 89 | Chosen |

A pack holds the records of one commit within a bucket of 32 ids, so its key is its index. Anything but creation and
closing gives the record a row, so long calls need no compaction, and small commits use rows as before.

The first version gained nothing because a segment that ended by age emptied the tail, which gave every call in flight
a row after all. With the benchmark's retention of 2 s that happened every 125 ms. Segments of 8,192 writes gained
nothing. The log first appeared to gain about 25%; paired runs with less Go GC gave 13%.

The cost is in cold lookups, which read a whole bucket: a random `GetStatus` among 200,000 finished calls went from 21,
20, 20 to 33, 28, 30 µs. Buckets of 16 take back 12% of that time and cost dense 1%.

## Storing a request once

A call's request was written in its open pack and again in its closed one. I first rejected a change, because it saved only 2% of the
CPU (storage-speed.md). That was the wrong measure: `dense` had become bound by the disk, and reached 151 to 178 thousand calls/s on tmpfs.

A closed pack now holds the call without its request, and the open pack stays until GC. Five alternating runs of 71562fb and its
parent, on 8 cores of an idle machine with `GOMAXPROCS=2` and 8 instances:

| | Thousand calls/s | KB written to the device per call | Write requests per call |
|---|---|---|---|
| Before | 109; 113; 118; 115; 98 | 5.4 | 0.197 |
| After | 120; 125; 120; 125; 119 | 4.4 | 0.143 |

There are two costs. A lookup reads both packs: `GetStatus` of a finished call went from 28, 29, 30 to 35, 37, 38 µs, and to 47, 46, 40
while it still expanded the whole bucket. And a packed call that later gets a row counts twice against `RetentionBytes`.

The first version cut the body at the first occurrence of the request's bytes. That restores correctly, but listings fill the gap with
zeros, and a request such as `1` also occurs in other fields. A review found it; the cut is now at the field.

Reused free pages cause a third of the write requests, but `--retention 1h`, which reuses none, was only 1, 16 and 7% faster.

## Packs that only append

Calls finish out of order, so a closed pack keyed by its lowest id landed among older ones, and SQLite rebalanced their pages. I had assumed
that appending needs an index from a call to its pack. A bound is enough: the key is now the highest id, a pack spans fewer than 1,024 ids, and
a lookup scans forward to its record. The packs of formats 1 and 2 lie within the same range, so one reader serves all three and nothing is converted.

Frames per commit in the WALs of a running `dense`, at `ecf12a9` and `98f823a`:

| | Calls | All frames | The service's rows | Packs | Interior pages | Other |
|---|---|---|---|---|---|---|
| Before | 55 | 32.1 | 9.4 | 15.2 | 4.5 | 3.1 |
| After | 58 | 27.0 | 9.8 | 10.5 | 3.6 | 3.0 |

That is a fifth fewer frames per call, and 1.6 times the data's own size. Side by side on the same cores and disk, the old version
used 1.00, 1.00 and 1.02 times the CPU. Such a pair shares the disk's queue, so it cannot show a gain in throughput.

A pack of 24 KiB makes a lookup read more. So a lookup that needs no request now skips the open pack. CPU µs, in three alternating runs:

| | Before | After |
|---|---|---|
| `GetStatus` | 42; 45; 42 | 40; 37; 39 |
| `GetResult` in a `View`, which reads both packs | 32; 32; 33 | 41; 35; 36 |

With 256 such Views looping on 4 cores, the waiting is now spread over more lookups. The p99 went from 0.9, 1.6, 1.6 ms to 124, 3.4, 148, and the
p99.9 from 459, 655, 614 to 172, 274, 295. I did not find out why.
