# Transient read errors

## Problem

Seed 309800485 of `lost-machines` at 3b026d0 lost a page. The leader was destroyed, and each follower misread one page once while it applied a change.
`applyRun` wrote the result back, so neither file could be used again. Every read that is followed by a write of the same bytes has that fault:

| Code | Why no checksum protected it |
|---|---|
| A follower's `Apply` | It wrote first, and reported the invalid page afterwards |
| `UpdateHeader`, after each `Apply` | It rewrites 100 bytes without the rest of page 1. The header's local fields have no checksum at all |
| Merging a leftover WAL, `adopt`, the first `Open` | SQLite copies pages without our layer. `adopt` then gave a misread page a valid checksum |
| Rewriting the WAL after a failed sync | It copies bytes without parsing them |
| A snapshot from a replica that is still recovering | Its pages may be invalid by design |

## Options

| Option | Judgement |
|---|---|
| Never write an invalid page | Right while the file is exact, and chosen for that. During recovery a page is invalid until the last entry that the file already reflects has been replayed |
| Keep the invalid pages of a recovery in memory | Unbounded: replaying a 2 GB commit over the bytes of a later one makes every page invalid |
| Write only the bytes that the entry changes | Passes the simulator, but the page cache writes whole pages back anyway, and a page needs up to 250 writes |
| Repeat the read until two agree | Chosen wherever no checksum can decide. The usual path pays only for page 1 and the header |

An error that stays in the page cache during a recovery looks like damage on the disk, and is handled as that: the replica is replaced.

## Seed 505800848 was no read error

The guess was a misread WAL frame, since the replica's checksum differed from its log's. The trace showed a flipped bit at offset 479 of the log. The log was
cut there, at a time when the node had just formed the group and was its only voter. It was partitioned, so it confirmed itself, led, and compared a database
of 2 seconds of commits with a log of 2 entries. With a database that happened to match, it could have formed a second group. A log whose damage hides
the growth of a group is now discarded as a whole, which is the tolerated fault of an empty disk. Appending a removal record for that group alone
would not be atomic with the truncation.
