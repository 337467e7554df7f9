# A restart during a restore replaced backups with empty databases

**Found by** the model tester `procedures`. 1 to 4 of 16 instances ended without rows.

**Cause.** After the restart, the restoring node no longer reported its files, so another node created an empty group, which could replace one that was still forming.

**Fix.** A node also reports as restored each group that it was still forming.

**Cost.** None.

**Test.** `TestRestartDuringRestoreKeepsEveryBackup`.
