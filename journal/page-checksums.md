# Page checksums

## Problem

SQLite checks only the structure of a page. At 79e4adc, one flipped bit delivered an amount of 1500 as 9500, and 200 random flips
in call records gave 7 wrong values, 7 vanished calls and 8 panics. The service's own rows had no protection either.

## Where the checksum lives

| Option | Judgement |
|---|---|
| A checksum in each kernel record | Leaves out the service's rows, indexes and b-tree pointers, so calls still vanish. Not built. |
| A file of checksums beside the database | Needs no rebuild, but is a second file to sync, to copy and to read for each page, and a reader in another process races with its updates. Not built. |
| Reserved bytes at the end of each page | Chosen. Every SQLite program preserves and ignores them. Existing databases need one rebuild. |

The checksum is XXH64 of the page, combined with its number. The XOR of all of them is the checksum of the database that
[replication](change-capture.md) needs, so one hash per written page serves both. CRC-32C has too few bits for that.

SQLite computes a frame's WAL checksum before it writes the page, so a layer below it cannot simply add its own. Two ways out:

- **Add the checksum only at the checkpoint.** Rejected on paper: after a crash, any `sqlite3` shell that merely reads the
  database checkpoints the WAL on exit, and would leave pages without valid checksums.
- **Cancel the change.** The WAL checksum is linear in the page's last words, so 8 further bytes make it come out as SQLite computed
  it. Chosen; it costs 16 bytes per page instead of 8.

## Damage in the WAL

Recovery silently ends at the first invalid frame, so one flipped bit discards every later commit. `Open` now scans the WAL first. An
invalid frame is damage, not a torn write, if a frame of the next transaction follows its commit. For the last commit, the writer adds
a 24-byte marker after each sync. The marker is itself unsynced: after a power loss, damage to the very last commit can still look
like a torn write. Correcting single bits from the WAL checksum was rejected, because a flip of a word's top bit cannot be located.

A frame header that spans two sectors can tear, and then combines the previous content's commit field with the new checksum. `Open` took that for a
synced commit and refused an intact database. Such a header now counts as a commit only if its frame is valid. Damage to that very frame is
still reported once a sync marker or a frame after the next commit follows. Comparing the salt was rejected: a tear after 8 bytes leaves the new salt.

## Another program's writes

Such a write leaves a stale checksum, exactly as damage does. Accepting both would defeat the checksums, and refusing both would break
every program that runs a migration tool before `Open`.

- **Modification time.** Rejected: whatever damages a file through the file system changes it too.
- **Close in rollback mode,** where each commit changes the header's counter. Built first. It failed an existing test: returning to WAL mode
  needs an exclusive lock, so a backup of a stopped instance kept that instance from starting.
- **Close with a page count that is marked as invalid.** Chosen. The file format then uses the file's size, and SQLite repairs the count in its next
  write transaction, which changes both counters in the header but not our copy in the trailer. No single fault does that. `Open` then
  runs `quick_check` and renews the checksums.
  The first form set the count's highest bit. A review against SQLite's source found that `btreeSetNPage` reads the count after a rollback without
  comparing the counters, and replaces only 0. In another program, `SAVEPOINT a; INSERT ...; ROLLBACK TO a; RELEASE a` then left the file
  malformed, and an insert after the rollback failed with "database or disk is full". The count is now 0, and its value is kept in the version field.

After a crash the mark is absent. A schema change or growth still changes page 1 and is adopted. Any other write is refused with the
name of `callkernel adopt`. While the kernel runs, another program's frames are accepted by their WAL checksum, and the kernel keeps the
checkpoint lock, so that only its own checkpoint copies them.

## The rebuild

`VACUUM` renumbers the rowids of tables without an `INTEGER PRIMARY KEY`; `VACUUM INTO` does not. Renaming the copy would change the file
identity and fence the instance as a clone, so the backup API writes it back in one transaction. A database of 256 MiB took 2.6, 2.7 and 3.2 s,
in a process that peaked at 80 MiB (`BenchmarkFirstOpen`).

## Cost

CPU in µs, three alternating runs each on 32 otherwise idle cores of an AMD EPYC. The rows were zeros before and random bytes after.

| | 7ed39d9 | 6de7ac6 |
|---|---|---|
| `BenchmarkCommit`, one row of 256 B | 119; 146; 143 | 144; 140; 130 |
| 256 rows of 256 B, per row | 3.7; 4.9; 4.9 | 5.9; 4.9; 4.7 |
| 8 rows of 64 KiB, per row | 139; 213; 136 | 233; 186; 172 |
| One row of 4 MiB | 12,300; 15,600; 10,300 | 18,500; 15,300; 14,200 |
| `BenchmarkTableScan` of 256 MiB in ms, unverified and verified in 6de7ac6 | 184; 182; 135 | 166; 169; 152 |

Only the large rows differ by more than the noise, by about a quarter. Hashing is 3% of their profile, and system calls 55%, so
checkpoints now read 15 consecutive frames at once (65cc7af). That alone took the 64 KiB rows from 171, 177 and 189 µs to 159, 165 and 174, in simultaneous
runs on one core. [Whole calls](storage-isolation.md) did not become more expensive.

## What the tests found

- With `auto_vacuum`, SQLite reads a page that it has never written, and expects zeros. The first layer called that corrupt, in 30 of 1,000 seeds.
- In rollback mode, SQLite truncates the file after it removes the journal, and `synchronous=FULL` does not sync that removal. A power loss
  during the rebuild destroyed rows. The rebuild now uses `EXTRA`.
- The trailer leaves the WAL checksum unchanged, so a commit whose last write failed on a full disk could be valid without it. Comparing
  bytes reported that commit as rolled back. The layer now applies recovery's own test.
- A new file whose first `Open` was killed had its header only in the cache. Each `Open` now rewrites and syncs page 1.
- One faulty read of the header fields that no checksum covers was checkpointed, and made the file unreadable.

`TestRandomBitFlipsGiveNoWrongValue` flips 1,000 bits, in a stopped and in a killed instance. In its first run, 672 were reported as `corrupt`,
including all 250 in the WAL. The others were in bytes that nothing read. None gave a wrong value, a vanished call or a panic.
