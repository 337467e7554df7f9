# A2: a failed writeback erased a confirmed commit

**Found by** the model tester `review`.

**Symptom.** After 200 ms of EIO, the leader read an earlier page from its disk and replicated a commit on it. The WAL had the same fault (A30), as had the
unsynced partial checkpoint of a single copy.

**Cause.** Linux marks failed pages clean and reports the error only at the next sync.

**Fix.** `ChecksumTable` holds the checksum of each written page and WAL frame. A read of another version fails with `storage_failed`, and the log repairs the
replica. The merge of a WAL after a leadership is checked too. The suggested `sync_file_range` after each read was not used: it costs a system call, and misses
a write that the disk loses silently.

**Cost.** One table access per page read or written, and 1 MiB per GiB.

**Test.** `TestStalePageOfLeaderIsNeitherReadNorSent`, `TestStaleWALFrameIsNeitherReadNorCopied`, `TestStaleWALFrameFailsMergeAfterLeadership`,
`TestSingleCopyDoesNotReadPageWhoseWriteWasLost`.
