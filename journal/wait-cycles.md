# Wait cycles through drains and ordering keys

## Problem

Two hangs had one shape: something holds a call back until other work ends, and that work waits for the call.

- A draining instance refused every call, also one that its own run needed through a child on another instance. Two instances
  that drained together blocked each other in the same way. The simulator found this, and commit b94f65d hid it by cancelling and
  repeating the drain. The original check is back.
- A child waited behind an ordering key that its own ancestor held. The audit found this for a self-call, but any chain of children
  that returns to the caller has it, and so do two calls that take two keys in opposite orders.

## Options, by analysis

| Option | Outcome |
|---|---|
| Accept keyed calls while the instance has open calls | Under steady load, each accepted call makes the next child, so the drain starves |
| Reopen briefly when a drain stalls | The same, and it admits the whole backlog. This is what the simulator's workaround did |
| Let a peer call back if the parent run came from the draining instance | No format change, but it covers only cycles of two instances |
| Carry the ancestors in every child call | Each call and run pays bytes on disk and on the wire for a rare event. It misses a child that waits behind an unrelated call's ordering key, and opposite key orders |
| Refuse, or exempt, a child that has its parent's key | Local only. It also changes a detached child that is meant to run after its parent, which works today |
| Edge chasing: a message follows the wait-for edges on demand | Chosen. Nothing is stored, and a call that nothing holds back costs nothing |

## Details that the first design got wrong

- A peer that had confirmed the drain could have bound a dependency afterwards. If the drain then ended, as after a cancel, that
  call was bound to a removed instance for ever. So confirmations are now requested only after the local work has ended, and end
  the permission for that session. If the instance makes new calls later, it closes its sessions to start again.
- A hop limit does not stop duplicated messages from multiplying in a cycle. A run ignores an origin for 100 ms instead.
- Sending the awaited child let it overtake an earlier sibling with the same key. The earliest sibling is sent instead.
- In a cycle of two keys, sending a child would run it beside an unrelated holder of its key. That child fails instead.
- Seed 7303051 of the new `wait-cycles` scenario, 1 of 2,752: the drain filled a peer's backlog, so a run past `DisableCancel` got
  `backlog_full` for its child for ever. A run that a drain waits for is now exempt from that limit.

## Waits outside children

At first the kernel saw only waits for children. A long handler that made a call with `Kernel.Update` and blocked in `Method.Wait` was an
edge that no message followed, and four test cases of that hung. The handler's context now carries its attempt, so the wait registers a volatile
edge. No format changed.

| Choice for a cycle through an ordering key | Outcome |
|---|---|
| Send the call, as for a descendant | A plain call was promised to follow the earlier ones, and any other code may have made it |
| Fail the wait and keep the call | The handler would read the error as "no effect", and the call would take effect afterwards |
| Fail the call with `deadlock` | Chosen. A wait with a deadline is exempt, because such a program worked before: the wait timed out, and the call ran later. So is one under `context.WithoutCancel`, which may belong to a background goroutine |

A review found two more programs that had worked and now lost their call: one waits on a second goroutine and returns without it, and one
ends the wait with its own cancel function. Listing exemptions was the mistake. A wait now counts only if the handler provably cannot abandon it:
its stack contains the handler, and its context has the attempt's own `Done` channel. A cycle through an `errgroup` therefore blocks until
a timeout or a cancel, as in the second release.

## Limit

A wait with an unrelated context, `WatchStatus` and polling are still invisible. Handlers that wait for each other's calls without any drain
or ordering key start no trace, and end only by a timeout or a cancel.

## Waits that the handler could abandon, but does not

A cycle through an `errgroup` blocked for ever. No rule can tell it from a wait that will be abandoned later, so the choice is only when
to give up. Such a wait now counts as an edge after `RejectionTimeout`, the time after which other undeliverable calls fail, and not while
the handler sleeps or waits for a child. The call then fails with `deadlock` and has no effect, so no guarantee depends on that time.
