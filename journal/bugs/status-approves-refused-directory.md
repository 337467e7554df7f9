# `status -d FILE` approved a directory that every node refused

- **Found by:** a model tester.
- **Symptom:** The documented check of a new file that moved shards exited with 0. After its distribution, no node could restart.
- **Cause:** That of [the edited copy](status-accepts-directory-without-lock.md): no lock had the name of the new file.
- **Fix:** A node serves its accepted lock at `service/lock`, and the command compares it with the directory at each node that a request reaches. See [the
  design](../locks-of-the-nodes.md).
- **Tests:** `TestComparisonWithAcceptedLock`, and `testdata/bugs/shards/status-approves-refused-directory`.
