# With an edited copy of the directory, `backup` saved half of the instances

- **Found by:** a model tester.
- **Symptom:** A copy with `instances: 2` instead of 4 had no lock beside it. `status` exited with 0, and `backup` and `sql` succeeded with two instances. An
  invalid lock file was ignored too.
- **Cause:** The command knew a lock only from the file beside `--directory`, and took a missing or invalid one for none.
- **Fix:** A node serves its accepted lock at `service/lock`, and the command compares it with the directory at each node that a request reaches. See [the
  design](../locks-of-the-nodes.md).
- **Cost and limits:** One more request per node and command. A node of an earlier release is not compared.
- **Tests:** `TestDirectoryIsComparedWithLockOfNodes`, `TestStatusReportsInvalidLockFile`, `TestComparisonWithAcceptedLock`, and
  `testdata/bugs/cli/status-accepts-directory-without-lock`.
