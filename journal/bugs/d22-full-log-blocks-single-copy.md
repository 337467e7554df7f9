# D22: a full disk blocked a sole voter's transactions

**Found by** the model tester `review`.

**Symptom.** Updates waited until their timeout instead of returning `disk_full`.

**Cause.** The entry was already in Raft when the log could not grow.

**Fix.** A sole voter checks the free space before it proposes an entry that extends the file. If the disk fills between that check and the write, or a user
quota ends, the commit still waits for space.

**Cost.** One `statfs` when the log grows.

**Test.** `TestSoleVoterRefusesChangeThatItsLogCannotStore`.
