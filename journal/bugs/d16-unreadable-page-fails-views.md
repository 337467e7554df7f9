# D16: an unreadable sector caused neither a failover nor a repair

**Found by** the model tester `storage`.

**Symptom.** Each `View` of one page failed with an error without a code, and the replica stayed.

**Cause.** Only `corrupt` stopped the writer or replaced a replica.

**Fix.** Any failed read of a replica stops its writer. The replica is opened again, verified and synced, and is replaced if that fails too. A first version
omitted the sync: the replay repaired the page in the cache only, and the replica stayed.

**Cost.** A disk that fails for longer than a tick costs a snapshot.

**Test.** `TestReplicaIsReplacedOnlyIfItStaysUnreadable`.
