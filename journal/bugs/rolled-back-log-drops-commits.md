# A rolled-back log undid the later commits of a single copy

**Found by** a model tester, and left open until the loss of a log file showed the same mistake.

**Symptom.** After a crash, only the log of a single copy was replaced with an earlier version. A start and `backup --database` replayed it over the database, which dropped the later commits of the WAL.

**Cause.** After a crash the database does not know its position, since frames have no log index.

**Fix.** A sole voter writes the index of each commit to `PATH-commit-index`, after the sync of the log and without a sync of its own. A log whose last change precedes that is refused before any replay, and `adopt` keeps
the commits. Entries of elections do not count, or enough restarts would have passed the check. After a power loss the file can be behind, and then proves less.

The restart proof also differs after a rollback of the whole disk, which must stay recoverable. The checksums of the WAL's pages cannot be told from versions before the log's base.

**Cost.** One write of 16 bytes to the operating system's cache per commit of a single copy.

**Test.** `TestSoleVoterRefusesLogThatWasRolledBackWithoutItsDatabase`.
