# Pending work, and the G2 violation of a run with many unfinished calls

## Problem

`fleet-10x --seed 4111` at 79e4adc ended with 208,075 unfinished calls and 22 violations. 21 were `OnAbort` hooks on three collapsed hosts, and
one was G2: "callers and callees disagree on too many calls to list". Nobody could tell from the report whether a guarantee was broken.

## Trace

A callee makes a claim for each run that it finishes, and the caller an equal one when it sees the result. The claims cancel in a sketch of
160 cells. A result that never arrives leaves the callee's claim alone, and `Merge` excused such a claim only if it could decode it (up to
about 100 in all) and find it among the unfinished ids (64 per host). `TestManyUndeliveredResultsAreNoViolation` has both limits: with 80
undelivered results the ids overflow, and with 5,000 the sketch. No wrong state is needed for either. The summaries of that run are gone, so
this shows that the run had to report G2, not that it had no real disagreement besides.

## Options

| Option | Result |
|---|---|
| Skip the comparison if any call is unfinished | One broken link would hide every disagreement of 1,000 hosts |
| Let the callee leave out unacknowledged results | The caller may have those already, so the difference only changes sides. Neither side can know the other's set. |
| Bucket claims by a hash of the channel | Estimated from that run: 18 bad hosts have about 54,000 channels, which taint all of any 512 buckets |
| Bucket by the caller's host | 961 of 1,000 hosts had unfinished calls |
| **One 31-bit digest and one taint bit per pair of hosts** | 5.5 KB for 1,024 hosts. Only pairs with an unfinished call between them are left out, and they are counted. |

The taint needs the callee of an unfinished call, which no observation has. The check now reads it from the caller's own records, together
with the hooks that are still pending. That also gives a stricter rule for free: an unfinished call without a record, or a missing hook that
the records do not list, is a violation. The checker's rules still import no kernel logic; the records only choose between two ways to fail.

To stay under 48 KiB, histograms became base64 varints, and example timelines are half as long on several hosts.

## A wrong guess

I expected a pending `OnResult` hook to be the simple case. A test showed a second false G2: a client that resumed after a restart sees `done`
without the response, so its digest differed from the effect's. Such a call now counts as unfinished.
