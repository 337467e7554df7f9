# Two overwritten blocks drop the last commit

- **Found by:** reading the limits of [the repair of single words](two-damaged-blocks-drop-last-commit.md).
- **Symptom:** A single copy starts without its last confirmed commit, and without an error. It takes a power loss before the marker after that commit is on disk, and damage to more
  than one word in each of two blocks of the commit.
- **Cause:** The WAL is preallocated with zeros, so two zeroed blocks are byte for byte what a power loss during the commit's sync can leave. No record in that sync can tell the two apart.
- **Failed attempts:** Refusing a commit that differs from an intact parity record beyond repair also refuses plain power losses: `TestEveryCommitSurvivesPowerLossOnSystemFiles` failed
  5 of 5 runs. A second sync for the marker [fails two tests of goodput](a23-damaged-wal-commit-is-dropped.md).
- **Not attempted:** Holding each commit's results until the next sync. It would close this, and add a sync to the latency of every commit.
- **Test:** `testdata/bugs/storage/two-zeroed-blocks-drop-last-commit`.
- **Outcome:** Fixed by a synced marker batch, as part of [one commit path](../one-commit-path.md).
