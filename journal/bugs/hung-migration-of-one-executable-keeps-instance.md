# A hung migration keeps its instance for 10 minutes if all nodes have one executable (open)

- **Found by:** the model tester `pairs`, who saw that 3b8821e1 had changed the input of [the original case](hung-migration-keeps-instance.md) to two executables.
- **Symptom:** A flag selects a release whose `Migrate` never returns. The instance serves nothing for the 75 s observed, although a node without the flag could run it.
- **Cause:** The timeout of 20 s needs a node with another executable. A node cannot see the application's configuration.
- **Fix:** Open, without a new attempt. To the leader this looks like a correct migration that waits for 50 s and that every node would repeat.
  One short timeout would abort that on each node in turn, which `TestSlowSetupFinishes` forbids.
- **Test:** `testdata/bugs/remaining/hung-migration-of-one-executable-keeps-instance`, the original script, which is expected to fail.
