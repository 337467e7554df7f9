# Storage leads without a reproduction

The verdicts of the first table come from reading the code and its tests.

| Lead | Verdict |
|---|---|
| A brief EIO on shared storage discards every replica | Each replica can lose `HasData`, but keeps its file and log until a snapshot replaces them. Without a source, `retryDiscardedDatabase` opens it again after 10 s |
| A moved sole voter has no restart proof, or an outdated one | Every leader now stores the proof, and one that precedes another host's epoch is [refused](bugs/stale-proof-hides-rollback.md) |
| A30: the WAL has the fault of A2 | A replica compares each frame with its checksum table (`TestStaleWALFrameIsNeitherReadNorCopied`). A single copy has no such table, since other programs can write its WAL. That is not examined |
| A30: deleted log files go unnoticed | A running node's next write fails. At a start it was real for a [new group](bugs/new-group-without-log-loses-commits.md) |
| A30: a node that restarts within 10 minutes never verifies | Each start begins a verification, and compares every read with verified checksums |

## A30 on real processes

One run each of three nodes with one instance, from temporary drivers on the harness of the reproductions. None is kept as a script.

| Fault | 0579392 | Now |
|---|---|---|
| The leader's WAL gets back its content from before the last 20 commits | A `View` gave 2,022 instead of 2,520, and the other nodes kept the next update of that value | The leader stopped with `storage_failed`. The next one gave 2,520, and then 2,521 |
| The log files of all running nodes are deleted | 5 of 5 updates were confirmed | None was: one got `commit_unknown`, and four `moved` |
| A follower is killed, and restarts with a damaged page that no commit uses | Not repaired within 25 s | Replaced after 0.8 s |
| A follower is killed, misses a commit, and starts alone with its database but without its log | Not run | It answered no `View` in 30 s. Once the others had started, the instance had that commit |

The first row imitates a failed writeback. With 200 ms of real EIO during the WAL's writeback, the file kept its content in both releases, so that run showed nothing.
The last row is only a part of its lead, in which the other holders are also dead in the record. By reading, `classifyDatabaseFiles` takes no replica's file for a restore.
