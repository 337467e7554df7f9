# A recovered former owner denied the keys of its backup

**Found by** the model tester `shards` (`testdata/bugs/shards/restored-former-owner-repeats-keys`). 23 of 100 repeated `Submit`s charged twice.

**Cause.** A recovery cleared the owned shards without recording them as released, and the backup preceded the move.

**Fix.** It records them.

**Limit.** The record needs database format 7 at the time of the recovery.

**Test.** `TestRecoveredInstanceReportsKeysOfItsBackup`, which failed without the fix.
