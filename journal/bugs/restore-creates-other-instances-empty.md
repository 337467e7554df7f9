# Empty instances overwrote backups that were restored later

**Found by** the model tester `procedures`. Two instances were restored one after the other, and 45 of 100 charges remained.

**Cause.** The first restore created the other instance empty, and that group won against its backup.

**Fix.** That of [A8](a8-restore-replaced-by-empty-instance.md): a backup replaces a database that was fenced while it was new.

**Cost.** None.

**Test.** `TestBackupReplacesEmptyDatabaseOfRestartedNodes`.
