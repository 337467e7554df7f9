# An outage pauses a run

## Problem

At b445def9 every handler gave up after 12 errors, which took about a minute. A model tester deployed a dock handler that always failed. Within 77 s all 100 bookings had
failed and were refunded, and `callkernel status` then showed a healthy fleet. A healthy call also failed with `process_crashed` if its process was killed from outside
just after each start.

[Final errors](final-step-errors.md) need this rule too. With a limit, each long outage would reach the handler, and a re-drive would meet the same ambiguity as a retry did.

## Rule

Without an explicit `MaxAttempts`, steps and children never give up, and no crash fails a call. After 12 errors the run counts as suspended, which `status`, the metrics and an
alert already reported. It keeps its backoff, and a restart tries it at once.

| Option | Result |
|---|---|
| No limit for any call | It needs no field, and is the shortest rule. But a client that waits for a call without a parent would wait for ever |
| No limit for attached children only, as in the prototype | A parent can wait for a detached child too, and would take its fallback |
| No limit for steps and for all children | Chosen. The callee learns of a child through `CallTerms.IsChild`, at wire version 6 |
| Crashes never fail a call, whatever the policy | A caller that has asked for a limit would lose it, and the fault tests that expect `process_crashed` would need other workloads |

The prototype sent the flag to every callee, and one of b445def9 then accepted no child. So a child that is sent before both sides have format 8 keeps the limit of 12.

## What the prototype missed

- Errors of steps and errors outside steps share one counter. After a long outage of a step, a single error outside steps would have failed the run. That count now starts again.
- An attempt timeout during a `Do` is the usual form of a provider that hangs. It counts as an error of the step.
- A child still failed after `RejectionTimeout`, so a deploy without its handler started fallbacks. A model tester found that. The child now waits, and its caller counts it as suspended.
- A run in the backoff after crashes appeared in no count. It is now reported as suspended.

## Cost

A decline that is a plain error waits, visibly, instead of selecting its fallback. A waiting run keeps its holds and its ordering key, stays in memory, and delays a drain.
A call that kills its process does so once an hour until it is cancelled.
