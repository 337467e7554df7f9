# Storage leads without a reproduction

These verdicts come from reading the code and its tests. None was run on real processes.

| Lead | Verdict |
|---|---|
| A brief EIO on shared storage discards every replica | Each replica can lose `HasData`, but keeps its file and log until a snapshot replaces them. Without a source, `retryDiscardedDatabase` opens it again after 10 s |
| A moved sole voter has no restart proof, or an outdated one | Every leader now stores the proof, and one that precedes another host's epoch is [refused](bug-stale-proof-hides-rollback.md) |
| A30: the WAL has the fault of A2 | A replica compares each frame with its checksum table (`TestStaleWALFrameIsNeitherReadNorCopied`). A single copy has no such table, since other programs can write its WAL. That is not examined |
| A30: deleted log files go unnoticed | A running node's next write fails. At a start it was real for a [new group](bug-new-group-without-log-loses-commits.md) |
| A30: a node that restarts within 10 minutes never verifies | Each start begins a verification, and compares every read with verified checksums |
