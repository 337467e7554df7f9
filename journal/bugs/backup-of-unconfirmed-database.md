# `backup` copied an empty database that stood in for the real one

**Found by** the model tester `topology`. The command exited with 0, so a scheduled backup could rotate the real ones out.

**Cause.** It did not read whether peers had confirmed the database.

**Fix.** It refuses one that they have not.

**Cost.** A new instance has no backup before its confirmation.

**Test.** `TestBackupRefusesEmptyUnconfirmedDatabase`, seen failing without the fix.
