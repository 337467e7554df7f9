# Storage of idempotency keys

## Problem

A busy short call with an idempotency key had less than half the throughput of one without. The profile showed the lookup and the insert
at 8% each, and twice that in WAL checksums, writes and checkpoints. The table was sorted by key, and clients' keys are random. So each
insertion rewrote a 4 KiB page of its own, and so did each expiry: 9 to 10 KB of WAL for a row of 100 bytes, however large the commit.

## Options

Only the last was built. The others are estimates for 5 million keys, which is 24 hours at 56 calls a second.

| Option | Outcome |
|---|---|
| Buffer new keys, and merge them into the same table in sorted batches | It helps only while a batch has more keys than the table has pages. That holds in a benchmark of seconds, not for 100,000 pages |
| Sorted generations with a Bloom filter each | No random writes, but memory and the time of `Open` grow with the number of keys, or it needs tiered merges |
| A log, and a compact index that is written at once | A sixth of the pages to search, but still one written per key |
| A log, and a compact index that is written one hash range at a time | Chosen. Memory is constant, about 32,768 entries |

Deleting each expired key's entry would again write a page per key. Instead a pass searches a random range for obsolete entries, and a
lookup compares the key. The old table stays for keys that outlive their turn in the log, so the migration moves no row.

## Results

`go test ./internal/store -run '^$' -bench Keys`, both versions at the same time on 3 cores of an AMD EPYC virtual machine, on tmpfs. An
operation looks up, saves and expires one key, and includes its share of the commit and the checkpoint.

| Stored keys | Keys per commit | µs before | µs after | WAL bytes before | After |
|---|---|---|---|---|---|
| 100,000 | 1 | 66, 70, 65 | 44, 44, 47 | 18,700 | 9,400 |
| 100,000 | 128 | 32, 33, 34 | 14, 15, 14 | 8,830 | 780 |
| 5,000,000 | 1 | 78, 82, 81 | 45, 49, 46 | 19,600 | 10,100 |
| 5,000,000 | 128 | 52, one earlier run | 20, 19, 18 | 10,040 | 1,750 |

A key of 48 bytes takes 124 bytes of the file instead of 184. Whole calls with a key, from `internal/bench/paths`:

| | Before | After | Without a key |
|---|---|---|---|
| Busy, tmpfs, CPU µs | 74, 75, 66 | 57, 58, 51 | 35 to 37 |
| Busy, shared disk, alternating, calls/s | 17,000, 22,900, 18,800 | 29,300, 26,300, 26,000 | 28,600 to 59,000 |
| Alone, tmpfs, CPU µs | 217, 219, 230, 223, 226 | 289, 184, 196, 191, 194 | |

## What it costs

`Open` of the store takes 25 ms instead of 4.5 once the log has 65,536 keys. What is left per key is three B-tree operations and
three SHA-256 sums. From about 20 million keys on, a batch again has fewer entries than its range has pages, and only the saving at expiry remains.

Of six faults that I planted, the model test first missed the one that prunes the entry of the oldest live key. It now looks that key up
after every transaction.

## The result lasts as long as the key

A key lasted 24 hours and its call one, so a resubmission got `expired` for 23. Copying the result into the key's row would rewrite the
append-only log, and need a second way to read a call. Instead the closed call's row gets a `closed_at` that no sweep reaches, and is deleted
in the commit that deletes its key. Such a call is never packed, and `RetentionBytes` does not bound it: `IdempotencyKeyRetention` does.

With a key on each of 102,400 calls between two kernels in one process, three alternating runs on a busy machine took 84, 81 and 80 µs of CPU
per call, against 86, 81 and 76 µs with packed calls. The caller stores 322 bytes per call instead of 300, and now keeps all of them for a day.

## A request is compared by its value

After the request type had gained a field, an identical POST encoded to other bytes, and got a conflict. A client then takes a new key, and the effect happens twice.

| Option | Verdict |
|---|---|
| Hash the HTTP body | It does nothing for `Call` and `Submit`, and whitespace becomes a conflict |
| Hash a canonical form without zero members | Without the type, `{"limit":0}` equals `{}` also for a pointer or a map, and a zero time is not zero. With the type, stored digests no longer match |
| On a mismatch, decode the first request with the current type | Chosen. It works for any codec and for the keys of b70e4a4, and costs nothing unless the digests differ |

Only the submitting process has the type, so the conflict carries the first request back to it. It then sends those bytes again instead of returning the first id:
the conflict can come from a batch that has not committed yet, and the second round waits for that commit like any resubmission. A signal is deleted on delivery, so its key now
stores its payload. The keys of signals from b70e4a4, and any key whose instance a node of b70e4a4 runs, are still compared by bytes.

## Keys belong to a client

Putting the client's name into the key was the obvious design. But the key also selects the instance, so a retry after the upgrade would miss what b70e4a4 had stored, and
a retry at an old node would miss the new key. So the key and its instance stay as they were. The first client of a key gets the shared row, its call names it in a label,
and only a second client gets a row of its own. That costs one more lookup for each new HTTP call, and needs no new format.

A token's hash cannot be the identity, since a rotation would then repeat effects. For the same reason `Tokens` with two entries is refused: the manual told users to list two
during a rotation, and others listed one for each partner. Either guess gives one of them a wrong result.

## A summary after the retention

A keyed call kept its whole record for a day. `BenchmarkKeyStorage` measures the files after a day and a half of simulated time, with default settings, random keys of
36 bytes and requests of 256 bytes. The target was 200 bytes per call beyond the response. Only the last option was built, and the other sizes are sums of field lengths.

| Option | Bytes | Verdict |
|---|---|---|
| Format 5, as it was | 644, measured | |
| Format 5, with the request cut out of the row | 250 and more | An older leader needs the key's text and a whole digest. Rows that shrink leave pages partly empty |
| Compressed blocks of calls without requests, with their keys and labels | 165 to 200 | It keeps searches. But a call that finishes late rewrites a block, and the size depends on the keys |
| A summary that is written when the call closes | About 205 | One more page in each such commit, and inserts out of order |
| Format 6: keys as 16-byte hashes, digests of 16 bytes, and a summary that the sweep appends | 180, measured | Chosen. The size depends only on the names of the method and the HTTP client |

Those two measurements have 200,000 calls a day, and include the hour of whole records. The callee's file adds 6 to 7 bytes, since its runs never outlasted `Retention`.
At 56 calls a second, or 4.8 million a day, format 6 took 178 bytes at the caller and 6 at the callee.

**The comparison by value needed the first request,** which alone exceeds the target. No fixed-size hash can answer for every later type, since that may drop any field.

| Replacement | Verdict |
|---|---|
| Compare bytes after `Retention` | An added field is a conflict again |
| A hash per field | It survives removals, but grows with the type |
| Power sums over the fields' hashes, as in an erasure code | Each 8 bytes survive one declared removal of a scalar. Not built: old `removed` tags accumulate, and removals need no tag |
| One sum over the fields that are not zero, computed with the type | Chosen. After a conflict, the submitter also tries up to 64 combinations of former names |

So one promise is narrower: after `Retention`, a resubmission whose type has lost a field that the first request had set is a conflict. Where the library cannot
define a fingerprint, as for protocol buffers and other codecs, the call stays whole and nothing changes.

**The format rises through the service's record.** A field in each node's entry would have been simplest, but ef0ba57 drops unknown fields, so the digests of a
mixed service would never agree. Nodes report their format instead, and the first live node writes it into the record once all have. `upgrade-replicated` from
b70e4a4 and from ef0ba57, at half its rate, ended with all 60 files in format 6.

I first added the resubmission checks to the `failover` scenario alone. A planted fault survived 100 seeds, because that scenario has the default `Retention`.
A scripted test now shortens it.

**The first summary lacked the call's sequence number,** which a review found. A recovered callee identifies an abandoned run by it, so it learned no outcome, and ran no `OnAbort` for
a cancelled call. The summary now has the binding, which adds 1 to 4 bytes to the measurements above. `TestAbandonedRunIsUndoneAfterItsCancelledCallBecameSummary`.

Two different requests have one fingerprint if all that distinguishes them is zero: a nil embedded pointer and one to a zero struct, or two struct types behind `any`. That remains.
