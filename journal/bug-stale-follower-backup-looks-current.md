# The backup of a stale follower does not state its age

**Found by** the model tester `remaining`. The follower had been partitioned for 12 s.

**Not fixed.** The file does not store the time of its last commit. Its modification time is no substitute, since it is as old for an idle instance that is current.
A fix has to ask the leader, for which `backup` would need a directory and a certificate.
