# D6: one long View let the node's log and memory grow

**Found by** the model testers `storage` and `review`.

**Symptom.** The log reached 800 MiB while one `View` was open.

**Cause.** Only a checkpoint advanced the durable position, and no rotation passes that.

**Fix.** After a blocked checkpoint, `Sync` syncs the WAL and counts its commits as durable. Snapshots then read through the WAL, since the log no longer has
those entries. A due sync also precedes an apply that a backup blocks, and a rotation does not follow at once on one that repeated a large backlog.

Random power losses found two faults of the first version. A partly overwritten WAL left a valid prefix, which recovery copied over later pages, so such a WAL
now ends with a sync of the file and of its restart. And a WAL that SQLite refused was deleted (1 of 6,000 seeds), so `MergeWAL` now copies it first. Ending
long Views was rejected, since a backup is another process.

**Cost.** Three more syncs and one of the directory after a blocked checkpoint. The WAL itself still grows while the reader lasts.

**Test.** `TestLongViewDelaysNeitherSyncNorSnapshot`.
