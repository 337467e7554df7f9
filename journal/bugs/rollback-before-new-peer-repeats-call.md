# A rolled-back single copy repeated a call that a newer peer had run

**Found by** reading. The model tester `remaining` reproduced it: a call took effect on two instances.

**Cause.** [Without a restart proof](a18-rolled-back-copy-repeats-call.md), the copy waited only for the peers that its old content knew.

**Fix.** It also waits for every listed instance of a service to which it has an open call.

**Rejected.** Waiting for the whole directory. One unrelated instance that is down would then stop each single copy that reboots.

**Cost.** Such a start waits while one of those instances is down. If the directory has an instance that the database has never met, it reads each stored timer once.

**Limit.** A timer or handler of the old content can still run again if its lost calls reached only peers that the content has never met. Those are calls with other ids, within the limit of G8.

**Test.** `TestRolledBackSingleCopyWaitsForCalleeThatItNeverMet`, seen failing without the fix.
