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
