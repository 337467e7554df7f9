# A bulk cancel holds its runs, and then cancels

## Problem

The cancel of one call can start another: it frees a concurrency slot or an ordering key, and a handler that waits for it takes its fallback.
`callkernel cancel` tried to find a safe order from parents, submitters, waits, queues and slots. Ten bugs had each added a rule, to 468 lines, and two remained:
[no record may link a handler to its awaited call](bugs/bulk-cancel-precedes-unlinked-waiter.md), and [some selections have no safe order](bugs/last-pass-starts-awaited-charge.md).

## Decision

The command stores a hold at each callee, and cancels only once all are stored. `scheduleTask` skips a run that a stored hold selects. The run's record does not change, so the same check covers
a run that arrives later, is restored from disk, or is loaded by the next leader.

| Question | Choice | Alternatives, by analysis |
|---|---|---|
| Which runs | The selected ones and their attached descendants, which each callee reports | Only the ancestors between selected calls: a cancel of two parents then starts the child that waits for the slot of the other's child |
| A handler that is running | Its attempt ends, as in a deploy | Blocking its waits and steps misses one that polls `GetStatus` and acts outside steps |
| When | In a second pass, after a hold that ends no attempt | In one pass, an ended attempt frees its slot for a run that a later request would hold, and a refusal repeats outside work |
| The command dies | The first hold expires after about a minute, the second after 24 hours. `status` reports held runs | One short hold resumes handlers whose awaited calls are cancelled. One long hold blocks runs for a day after a refusal. A callee that cancels at the expiry can do so while another, which missed the second pass, has resumed its handlers |
| Storage | One row per request of up to 2,000 ids | `Meta` is rewritten at each change. A flag in the run misses later arrivals |
| Expiry | On the retention clock, which a failover can only delay | A step of the wall clock would end a hold early |
| A run past `DisableCancel` | It is not held. The command waits for half of `--timeout`, and then refuses | An immediate refusal would be the rule under steady load, where some run is always in that state |
| A silent instance, or one before format 8 | A refusal if a selected call is bound to it | Any silent instance of the service: that blocks the cancel of a backlog, which needs no hold if its newest call goes first |

After its requests have committed, the command replaces the long hold by one for the calls that are still open, unless that is most of them. Otherwise each callee would keep the ids of a whole backlog for a day.

A pause of a method or service fits as another selector in `record.Hold.Selects`, without an expiry and without `Interrupts`.

## Wrong guesses

- The first version refused whenever an instance did not answer a filter's search. `cancels/repeated-cancel-stops-refund` showed the usual incident: the callee is down, and the operator cancels a booking.
  The second refused only if a selected call was made by a handler that is not selected. A model tester then gave a handler of a silent caller the cancel of a call to which no record linked it.
  So the command also asks the callees for open runs of each silent instance.
- Held runs leave the callee's queue, so a backlog seemed certain to flow into its memory. Calls keep their credit until they start: of 100,000 calls, at most 1,089 were bound at their cancel, against 129 before.

## Limits

- A call on an instance that cannot be searched is not held if its callee is silent too, or if it starts later. Its handler can get the cancel of a selected call as an error. The command exits with 3.
- A callee finds a run that waits on disk by the id that the caller knew at the search. A run that starts and is evicted between the search and the first hold is held, but its children and its `DisableCancel` are not reported.
- A command that dies must be repeated within 24 hours.

## Cost and evidence

The change adds about 850 product lines and deletes 535, against an estimate of 150 and 400. The API, the storage and the status were missing from that.

A cancel by filter of 100,001 calls behind one slot took 6.2, 6.7 and 6.7 s before, and 6.5, 7.5 and 7.6 s after, run alternately on a shared machine. No call started in either.

The simulator's `holds` scenario passes 600 seeds, and detects three planted bugs within 24. Its first runs found that a single copy could keep format 7 for ever after a kill during its first start.
