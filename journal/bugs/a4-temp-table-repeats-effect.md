# A4: a full disk committed a function repeatedly

**Found by** the model tester `storage`.

**Symptom.** With a large `TEMP` table on a full disk, a single copy returned `disk_full` and had committed, so the engine ran the batch again.

**Cause.** SQLite commits `main` first and then writes the dirty pages of `temp`. Every `SQLITE_FULL` of `COMMIT` counted as an incomplete commit frame.

**Fix.** A transaction that has written to `temp` flushes its cache before `COMMIT`. The layer counts durable commits, so any error after one is `sync_failed`.
Returning nil instead was rejected: the temporary rows would be missing.

**Cost.** Such a transaction spills its pages before the commit.

**Test.** `TestFullDiskCommitsNothingBesideTemporaryTable`.
