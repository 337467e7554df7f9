# Keeping sleeping runs on disk

## Problem

Every open run and every bound call was in memory, and each restart loaded all of them. Only the goroutines were bounded.

## Changes and what each gained

200,000 calls with a one-byte to six-byte request sleep for an hour. The heap is measured after a forced collection, and the restart from
`Open` to the first `GetStats`. These are single runs on a busy machine.

| | Heap | Restart | Peak RSS after the restart |
|---|---|---|---|
| Callee, 79e4adc | 138 MiB | 1.69 s | 310 MiB |
| Callee, runs evicted | 17 to 21 MiB | 0.02 to 0.04 s | 15 to 17 MiB |
| Caller, 79e4adc | 162 MiB | 1.75 s | 527 MiB |
| Caller, calls evicted | 11 MiB | 0.06 s | 28 MiB |
| One instance that calls itself, 79e4adc | 300 MiB | 3.29 s | 692 MiB |
| The same, runs evicted | 179 MiB | 1.93 s | 386 MiB |
| The same, runs and calls evicted | 30 MiB | 0.09 s | 26 MiB |

I expected the runs to be most of it. They were less than half, so calls are evicted too. Starting the 200,000 runs took 26 to
28 s before and 29 to 32 s after, which is the cost of two further writes per call.

## Decisions

- One table indexes both kinds by due time and by channel and sequence number, since a cancel, a probe and a status name a record
  only by those. A second table has the counts, because counting rows would make the restart linear again.
- A run is evicted only once its status is acknowledged. An evicted record then never has anything to send, and delivery needs no
  second code path.
- The caller does not know that a run sleeps, and the wire has no field for it. It evicts a call that has been running for 5 s, but
  only while more than 4,096 calls are in memory. An ordinary instance therefore pays nothing.
- `editCall` restores an evicted call, so no edit can forget that. It must also list the call in its channel at once: a second status
  in the same transaction would otherwise find it neither there nor in the table, and be acknowledged as stale.

A run that waits for a child stays in memory, without a goroutine beyond the first 4,096. The traces of drains and ordering cycles
need that wait, which is not stored. Evicting such runs would mean storing it, or restoring them for every trace.
