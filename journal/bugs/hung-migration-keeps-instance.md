# A migration that never returned kept its instance

- **Found by:** reading `docs/migrations.md` (D27, docs H13).
- **Symptom:** The instance served nothing for the 130 s observed, although a node with the previous release could have run it.
- **Cause:** `Migrate` was exempt from the timeouts of `Setup` and the writer, since a large migration takes minutes.
- **Fix:** A leader gives the instance up once the function has run no SQL for 20 s, if a node of another executable has a replica and could run it.
  Otherwise that takes 10 minutes, since the next node would repeat the function. Nodes report the checksum of their executable.
  The script then still failed, because [queries stayed at the deposed node](query-stays-at-deposed-leader.md).
- **Rejected:** One short timeout. It would abort a correct migration that waits for 50 s on every node in turn, which `TestSlowSetupFinishes` forbids.
- **Cost and limits:** A correct migration that runs no SQL for that long is rolled back and repeated, with a timeout that doubles. `OpenNode` reads its executable once.
  A function that runs SQL for ever looks like a large migration, and is only logged. A release that differs only in its configuration takes the 10 minutes.
- **Test:** `TestLeaderGivesUpInstanceWhoseMigrationHangs`, which failed without the fix, `TestMigrationThatRunsSQLIsNotInterruptedBesideAnotherBuild`, and
  `testdata/bugs/sql/hung-migration-keeps-instance`. That script selected its release by a flag of one executable, and now has two.
  The original input [was fixed later](hung-migration-of-one-executable-keeps-instance.md). The fix also [aborted a correct migration](second-migration-is-aborted-for-old-nodes.md).
