# A report omitted a peer that joined and left after the backup

- **Found by:** a model tester, from the manual's list of limits.
- **Symptom:** `recover` exited with 0 without the charges that the peer had run.
- **Cause:** Only the peers of the database and of the directory were examined, and neither had that one.
- **Fix:** Each removed name of a lock is unaccounted, unless the database had stored that removal before the loss. A running database stores one digest per service of its removed names,
  since the names themselves would enlarge a row that is rewritten often.
- **Cost:** Once a service has had a removal after the backup, its earlier removed instances that the database never met are listed too. A backup before format 9 has no digest, so it lists all of those.
- **Tests:** `TestRemovedPeerIsUnaccountedUnlessDatabaseHadItsRemoval`, and the case.
