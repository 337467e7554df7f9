# A query, a call and a schedule for every instance

**Problem.** To list or backfill a service's rows, a program had to search for one routing key per instance with `GetShard`. An unkeyed service, or an
instance without shards, could not be addressed at all. A list of 50,000 rows per instance failed with `payload_too_large`.

**Rule.** A call or query can name its instance. "Every instance" is the list of the directory, and each one answers, stays open or is an error.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How to address | The name. `CallOptions.Instance` already existed for `WithSameInstanceAs`, so nothing new is stored | A list of routing keys: it needs no code in the kernel, but covers only keyed services |
| `SubmitAll` | One forwarded request and one transaction at the key's owner | One `Submit` per instance: a client that dies leaves some instances uncalled |
| Idempotency | The stored name of the key includes the instance | A suffix on the key: it would exceed the length limit, and a search for the key would find nothing |
| Mixed releases | A request kind of its own, with a prefix that b445def9 decodes, so that it answers `unsupported_version` | A trailing field: b445def9 would ignore it, and run the call on any instance |
| Schedules | Each instance fires for itself with its own cursor | The owner makes N calls: `SkipOverlap` would need N stored ids, and one slow instance would skip the ticks of all |
| Paging in Go | The application's `nextPage`, and 16 requests in a FIFO, whose order does not depend on timing | One instance after another, which adds up the latencies; the order of arrival, which tests could not compare |
| Paging over HTTP | A cursor with at most 16 open requests and the next instance. An answer stops requesting at 1 MiB, and waits for the active pages | A stream of lines, which cannot resume; discarding the active pages, which wastes up to 16 times the work |

Only the sender's decoder was tested with the new kind, as an unassigned one. No process of b445def9 was.

**Wrong guesses.** The first version stopped an instance's own ticks at the start of a drain, assuming that it would refuse them. It accepts calls from itself, so the
existing rule serves. A drain takes 15 s after any call of an instance to itself, because that acknowledgement waits for `AckDelay`. That was so before.
`WaitUntilIdle` never returned with a tick every 10 s.

## Figures

64 instances of 50,000 rows on 3 nodes with 3 replicas. Nodes and client share 3 cores, with files on tmpfs and no TLS. One run; a range is of its repetitions.

| | Go | HTTP |
|---|---|---|
| A small query on all | 5 to 28 ms | 33 ms |
| A call on all, until each is done | 21 to 34 ms, of which 4 for `SubmitAll` | 26 to 47 ms |
| 3.2 million rows in pages of 1,000 | 6.4 s | 11.8 s in 141 requests; cursors of at most 168 bytes |
