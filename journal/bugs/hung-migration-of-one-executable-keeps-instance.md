# A hung migration keeps its instance for 10 minutes if all nodes have one executable

- **Found by:** the model tester `pairs`, who saw that 3b8821e1 had changed the input of [the original case](hung-migration-keeps-instance.md) to two executables.
- **Symptom:** A flag selects a release whose `Migrate` never returns. The instance serves nothing for the 75 s observed, although a node without the flag could run it.
- **Cause:** The timeout of 20 s needs a node with another executable. A node cannot see the application's configuration.
- **Fix:** Each replica gets a minute without SQL, and the last one to try gets the 10 minutes. The preferred node tries next, so the script waits for 60 s.
- **Cost:** To the leader this looks like a correct migration that waits outside the database. One that waits for more than a minute now runs on every replica, which adds two minutes.
  One that hangs on two nodes of three costs two minutes.
- **Rejected:** One short timeout that doubles on each node. A correct wait of 5 minutes would take 26. Comparing arguments or environments: they differ by the node's name anyway.
- **Also found:** The preferred node's avoidance ended during the last attempt, and the handover then discarded the finished migration, on one node after another.
  A leader now starts no voluntary move during `Migrate`.
- **Tests:** `TestHungMigrationOfOneExecutableLosesInstanceAfterAMinute`, `TestMigrationThatWaitsOnEveryNodeFinishesOnTheLastOne`, and
  `testdata/bugs/sql/hung-migration-of-one-executable-keeps-instance`.
