# Removing an instance, and using its name again

A drained name has since become [final](fixed-shards.md), and an instance with shards cannot be removed.

## Compensations after a drain

A drain looked only at open calls. A done child of an open parent is not one, so the drain ended, the instance was removed, and the
parent's refund failed 15 minutes after a cancel.

| Way to find such children, by analysis | Outcome |
|---|---|
| Scan the child index at each `Drain` | Linear in all sleeping parents, five times a second |
| Scan it incrementally | A refund moves between the backlog and the timer index, and can evade the cursor |
| An index by callee and method, derived from the record images at each commit | Chosen. It costs an insert and a delete per child, and no code path can forget it |

The method is part of the key, so the drain waits only where `OnCompensate` is registered now, whichever release made the child. Waiting
alone would deadlock, since a draining instance takes no call. The existing `DrainWait` keeps it in the phase that accepts dependencies.

## The name

An empty database under the old name was fenced, and the old database kept draining.

| Option | Outcome |
|---|---|
| Retire a peer when it leaves the directory | The old database could never return, and a peer that was down misses it |
| End a finished drain at the next `Open` | A restart just before the removal would accept calls that are then stranded |
| Let the new database list the drained one as its predecessor | One peer's stale record of a cancelled drain would make all others accept an empty disk |
| Each peer stores the drain, and the removal if it sees one, and decides for itself | Chosen |

A record of a removal applies only if the peer's stored position is later than the start of the current drain. Otherwise a peer that was idle
since an earlier removal would end a later drain.

## Witnesses that have not started

A new database waited for one of three particular peers. Asking all peers at once would be 600 dials for each early starter of a fleet, so it
asks 16 at a time in the order of the witness ranking. A later empty disk asks in the same order, and meets the peers that know its
predecessor. The scenario with 20 absent instances went from no call to 48 of 48, at a p99 of 19 ms.
