# `retire` created no successor beside the logs of a lost instance (fixed)

- **Found by:** a model tester who followed the manual.
- **Symptom:** The database files of one instance are deleted on every node, and the logs stay. `status` recommends `retire`, which retires the instance on its peers,
  times out, and recommends `retire` again. No further row is lost.
- **Cause:** The group still exists and elects a leader, which waits for a snapshot. A successor is created only where no group exists.
- **Fix:** While a retirement awaits its successor and no node has a database, each node deletes its log of the instance, and renames a damaged file
  to `FILE.unused`. A single copy whose log waits for its file is still refused at once, since that log may have the only copy of its latest commits.
- **Tried:** Sparing replicas whose group is still forming, to protect the successor. A replica with such an outdated configuration then passed it to the
  others again. Continuing the group, as a restored file does, would have fenced the successor, which is recognized by its first lineage.
- **Tests:** `TestSuccessorReplacesGroupThatHasOnlyItsLogs`, and `testdata/bugs/shards/retire-fails-beside-remaining-logs`.
