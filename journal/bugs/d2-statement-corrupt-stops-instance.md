# D2: a handler's SQL error discarded every replica

**Found by** the model tester `storage`.

**Symptom.** A handler deleted a row during a join. Each leader in turn stopped with `corrupt` and was replaced.

**Cause.** Every `SQLITE_CORRUPT` counted as damage, although all pages had matched their checksums.

**Fix.** Without a checksum error, it aborts the transaction and fails only that function. SQLite refuses further writes after that code, so the batch runs
again without it. An error that a virtual table raises in `COMMIT` no longer stops the kernel either.

**Cost.** A single copy whose structure is broken by an undetected lost write fails such functions instead of stopping.

**Test.** `TestCorruptionErrorOfIntactFileAbortsOnlyTransaction`.
