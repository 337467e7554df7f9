# Keeping the entries that the archive lacks

## Problem

The manual promised no gap while an outage of the archive stays below 128 MiB. Only the memory of the running replicas kept that promise. Model testers
found gaps after a restart, with `SecureDelete`, on new replicas, and after one large commit without any outage.

## Rule

Every replica keeps the unarchived entries up to `RetainedBytes`: in memory, in the log's files and through a snapshot. Only a purge erases them earlier.

| Part | Choice |
|---|---|
| What a follower knows | Each periodic heartbeat has the index that the archive has released |
| Rotation | It repeats the unarchived entries of the older file, behind a `recordBase` of their own. It waits while they exceed 16 MiB and a quarter of the file |
| Erasure | The same rotation. A purge marks the time entry of a commit, and no replica repeats the entries before that marker |
| Snapshot | The unarchived entries precede the first page, and the receiver puts them in its log |
| Large commits | Their part files do not count while the archive has advanced within a minute, and they do not exceed the free space |
| Trimming | Released entries go first. Unarchived ones go in steps of a sixteenth, since a restarted node can take archived entries for unarchived ones, and halving would then discard needed ones |

No format has changed for 6209476b, by a reading of its code: it loads two `recordBase` in a row, ignores the `RejectHint` of a heartbeat and bytes after the time in
a time entry, and applies entries before the first page to an empty file.

## Options that were rejected without a measurement

- **Hand an instance only to a node that has the entries.** After a rolling restart or the replacement of each disk, no node has them.
- **Never rotate during an outage.** Each batch is padded to a block, so small commits would make a file many times the size of its entries.
- **Repeat at every rotation.** Commits wait for the first batch, which would have up to 128 MiB.
- **Use the heartbeat's `TrimIndex` on followers.** A stopped follower holds it back too, which would delay the erasure beside a healthy archive.

A wrong first version delayed the rotation and nothing else. Only rotations sync the databases, and only synced entries are trimmed, so memory would have had no bound.
`recordFileBytes` now requests those syncs.

## Costs and limits

These follow from the constants, and were not measured. During an outage, each of the two files can grow to about 768 MiB, and a start reads both. A rotation can still repeat
all retained entries, once the file is four times their size or after a purge. A snapshot sends up to 128 MiB more.

- With `SecureDelete`, rows that a service deletes without a purge stay in the log until the archive has their commits.
- A crash in the write of an outage's first repetition loses that node's oldest unarchived entries, since it overwrites their file.
- A snapshot has no earlier entries if they exceed 128 MiB with their parts, and omits a large commit that is partly archived.

## Checks

The simulator's `archive` fails on any gap unless the seed has lowered `RetainedBytes`. Without the fix, it fails on seed 10. The fix lowered the seeds with a gap from 14 to 2
of 200, so half of those with a low bound now have one long outage, which gives 7. A bound of 8 KiB gave 11, but delayed a takeover in one seed, also without the fix.
