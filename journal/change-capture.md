# Capturing a commit's changes

## Problem

Replication needs each commit's effect on the whole database, before SQLite shows that commit to anyone. The node's log must be the only file
that a commit syncs, and a database of gigabytes must not be scanned at each start or takeover.

## What an entry holds

| Option | Judgement |
|---|---|
| WAL frames | At least 4,120 bytes for an insert of 256. |
| SQLite's session extension | Omits DDL and, by default, tables without a primary key, and a follower would run SQL. Not built. |
| The changed 8-byte words of each page | Chosen: 338 bytes for that insert, and 272 in a batch of 256. |

The words are absolute values. So any mixture of later states, a torn page included, becomes exact when the log is replayed over it. Three things follow
from that one property:

- **A leader syncs neither its WAL nor its database.** `Replica.Sync` does, on another task, and only so that the log can be truncated.
- **A snapshot is a plain read of the changing file.** It needs no read transaction, so the WAL does not grow meanwhile.
- **After a crash, a page that fails its checksum is only noted.** It is damage if it is still invalid once the replica has caught up.

Each entry carries the new checksum of each page, so a follower proves every page that it writes, without a scan. A lost write of a whole page
passes that test, and is found by the background pass, which compares the XOR of all checksums.

## Decisions

- **The durable position lives in the caller's log,** and the file's header has a copy only as evidence. Keeping it in the header alone needs two
  syncs, and another program's checkpoint would overwrite it with an old copy of page 1.
- **The durable position is the start of the current WAL,** and `Sync` syncs the WAL too. Otherwise a power loss can bring back a prefix of an
  older WAL, and the next checkpoint would move pages to before the position from which the log is replayed.
- **A leftover WAL is merged by SQLite, not deleted,** because readers may have it open. The WAL index is invalidated then, since it caches the size
  of a file that the follower will change.
- **The leader never releases the write lock.** Another program gets `SQLITE_BUSY` instead of a write that no replica has.
- **A tool's write to a cleanly closed leader becomes an entry:** the pages with stale checksums are exactly those that it wrote.
- **The frames are written before the hook, and the commit's header after it.** The first version wrote everything in one call after the
  hook. On a full copy-on-write disk each commit then succeeded elsewhere and failed locally, which stopped the kernel.
- **A backup of a follower pauses its `Apply`.** Copying until the checksum matches would never end under load. The follower still
  acknowledges the log meanwhile, but cannot take over before the backup ends if it has entries to apply.

## Measurements

6de7ac6 on 32 otherwise idle cores of an AMD EPYC, three runs, in µs. The hook does nothing, so the log's cost is not included.

| Commit | CPU with a sync | CPU with the hook | Follower's `Apply`, elapsed |
|---|---|---|---|
| One row of 256 B | 144; 140; 130 | 24; 24; 23 | 1.5; 1.4; 1.2 |
| 256 rows of 256 B, per row | 5.9; 4.9; 4.7 | 4.7; 5.2; 4.9 | 0.59; 0.62; 0.50 |
| One row of 4 MiB | 18,500; 15,300; 14,200 | 22,700; 26,200; 26,400 | not measured |

Finding and encoding the changes is 7% of the small commit and 4% of the batch; most of the rest is SQLite. The locks on the WAL index are 30% of the small
commit. The leader could skip them, since it excludes every checkpoint, but three times 6 µs is about 2% of a call at low load, so it does not. A large commit
pays for a fresh buffer of its own size, which the log keeps.

`TestReplicasMatchLogUnderRandomFaults` runs kills, power losses, full disks, failed syncs, takeovers and snapshots over three page sizes.
`CALLKERNEL_REPLICA_SEEDS` sets its number of seeds.
