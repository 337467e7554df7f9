# Re-drive and search

## The problem

After an outage of a dependency, failed calls were neither logged nor findable, and were gone an hour later. Submitting them
again by hand repeated every child that had no compensation, because a run's steps were deleted when it closed.

## Where the steps live

| Option | Why not, or why |
|---|---|
| Reopen the failed call | A final state would change, and `OnResult` would have run for a state that no longer holds. |
| Send the steps to the caller with the result | The re-drive could go anywhere. But children belong to the callee's database, their compensations end after the result is sent, and the steps have no size limit. |
| Give each child an idempotency key from its step name | It cannot tell a compensated child from one that stands, and does nothing for `Do`. |
| **Keep them at the callee, and move them to the new run** | Chosen. Replicas carry them through failovers without further code. The cost is that a re-drive is tied to one instance. |

The steps are stored under the id of the first call that started, so a re-drive that is refused or never starts leaves the chain
intact. A missing entry cannot be told from an expired one. So every failed long run leaves an entry, even without steps, and
the callee refuses when it finds none.

A step that has to run again becomes an empty error step, which is how a retry already marks one. Deleting it instead would
let the check for renamed steps suspend the re-drive after the very deploy that fixed the failure. Package `replay` needed no new rule.

The link is a field of the failed call, not an idempotency key, so it lasts exactly as long as the call can be re-driven.

Wrong guesses:

- The first version let a cancelled child start afresh. But a parent's failure cancels its parallel children, and a dependency's
  outage ends children by their deadline, so their own finished children were repeated. The cancel now says that the steps are needed.
- It also dropped the signals that the failed run had not consumed. The freight example sends an approval only once, so its
  re-drive would have waited for the timeout.
- The simulator found, at seed 34, that a re-driven child which was cancelled before it was bound lost the name of the instance with the steps.
  Its next re-drive went elsewhere and was refused.
- The scenario first checked the order of holds and the outside key inside the handlers. In 4 of 5,275 seeds a deposed leader resumed
  from a pause and ran one of them, without committing. The checks now use the committed results, and the same mutations fail them.
  So an outside system has to keep refusing a key that `OnAbort` has voided.

The kernel does not see whether a handler has tolerated a child's error. It replays the error if a step whose effect stands
was saved afterwards, and the run's error does not contain it. A wrong guess makes the re-drive fail again; the opposite rule
would run both a step and its fallback.

## Retention

Keyed calls already escape the sweep through an offset in `closed_at`. Failed calls use a second offset, which also keeps their
key. Their log is keyed by cumulative size, so `Open` gets the total from two lookups instead of a sum over a million rows.
An expired entry returns its call to the sweep or to its key, so no further code deletes calls.

## The index

These options were weighed, and only the last was built.

| Option | Cost |
|---|---|
| A table sorted by value | One random page per call, which journal/idempotency-keys.md measured and removed for keys |
| The key log | A statement per entry, unique values only, and entries that expire by time instead of with their call |
| A table sorted by range of ids, then by hash | A statement per entry, and a further page in each small commit |
| **Blocks of 8-byte entries, written when ids leave the tail** | At most 9 rows per segment. A search reads an eighth of the index, and the tail. |

Idempotency keys were first to be looked up in the key log. That needs the method, and a reader has to scan the latest 65,536
rows. Storing the key in the call removed that code, and finds its re-drives too. Only values are hashed, so that one search
box can match any label or key.

## Measurements

`BenchmarkOperations` with 256 clients, both sides on one core, 8 alternating runs of 7b9c12b and d740836, in µs per call:

| | Before: best, median, worst | After |
|---|---|---|
| No key and no label | 19.3, 22.4, 34.2 | 18.9, 23.7, 30.5 |
| A random routing key | 20.1, 25.6, 26.1 | 20.9, 24.6, 41.7 |

Three earlier runs on all cores gave 21.8 to 27.3 before and 23.6 to 27.9 after without a key, 23.8 to 24.5 and 21.7 to 26.4
with a routing key, and 34.1 to 39.2 and 34.2 to 42.0 with an idempotency key. The noise exceeds every difference. The best runs put
a routing key at about 1 µs, for one allocation, a longer record and a hash.

`BenchmarkSearch` and `BenchmarkRedrive`, means of 5 on a busy machine. Each call has three entries, and the CLI's times include TLS.

| | 1,000 calls | 5,000,000 calls |
|---|---|---|
| `FindCalls` by label | 6 ms | 50 ms |
| CLI, by label | 21 ms | 85 ms |
| CLI, by routing key | 18 ms | 72 ms |
| CLI, the first 50 of a label that all have | 17 ms | 16 ms |
| CLI, that label and a unique one | 20 ms | 50 ms |
| CLI, without the index | 24 ms | 2,877 ms |

One command re-drove 1 call in 50 ms and 10,000 in 8.3 s, each time until the last was done with one replayed and one repeated child.

A search is linear in the size of the index, at 1 byte per entry. More partitions would shorten it, and dirty more pages per segment.

## The history of a re-driven call

A takeover makes the new run the parent of the failed run's children, and the inspector found children by their parent. So the failed call lost them, and read as
"finished without an effect" while a child's `OnAbort` still failed. A finished re-drive lost them too, because they precede its own record.

A list of former parents in the call record would have changed the database format. Instead the takeover keeps the failed run's steps, which name its
children, under a key that nothing looks up. They were already counted in `FailureRetentionBytes`, and expire as before, also under a leader of b70e4a4.
