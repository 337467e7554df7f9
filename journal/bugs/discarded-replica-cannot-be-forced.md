# A discarded replica could not be forced

**Found by** a model reviewer, while restoring a check of `lost-machines` that read a leaderless instance's rows from the destroyed machine.

**Symptom.** One machine is destroyed, another loses power, and one faulty read makes a survivor discard its database. The instance waits for
an operator, but `force` refuses that replica for good, although its file and log are intact and may be the only ones with the latest commits.

**Cause.** A discarded database was opened again only if a leader lacked data too. After a double fault there is no leader.

**Fix.** It is also opened again after 10 s in which enough voters are connected and none leads. The start's verification discards it again if the
damage is real. A node in a partition does not retry. Teaching the check to read discarded files was rejected: an operator could not have used them.

**Cost.** While such a group waits, a really damaged database is verified and logged again every 10 s.

**Test.** `TestDiscardedReplicasKeepEveryCommitAfterDoubleFault`. `lost-machines` no longer accepts the state.
