# `retire` creates no successor beside the logs of a lost instance (open)

- **Found by:** a model tester who followed the manual.
- **Symptom:** The database files of one instance are deleted on every node, and the logs stay. `status` recommends `retire`, which retires the instance on its peers,
  times out, and recommends `retire` again. No further row is lost.
- **Cause:** The group still exists and elects a leader, which waits for a snapshot. A successor is created only where no group exists.
- **Not attempted:** Replacing that group, as a restored file does.
- **Test:** `testdata/bugs/shards/retire-fails-beside-remaining-logs`.
