# A correct migration was aborted for old nodes that could not run the instance

- **Found by:** the model tester `pairs`. It was a regression of the [failover from a hung migration](hung-migration-keeps-instance.md) (3b8821e1).
- **Symptom:** A release raised `SchemaVersion`, committed one migration, and ran no SQL for 25 s in the next. That one was aborted and repeated, so it took 46 s.
- **Cause:** The node learned the instance's version only after `Setup`. Until then it took old nodes for successors, although the first commit had excluded them.
- **Fix:** The engine publishes the version that it has loaded or committed. The node reads it on each tick, and uses it for the timeout and in its report.
- **Same mistake:** Executables for two CPU architectures always differ, so such a fleet would always have had the timeout of 20 s. Nodes now report their
  architecture, and only executables of the same one are compared. The tester had read this in the code; no such fleet was run.
- **Cost:** A hung migration takes 10 minutes to fail over if the previous release runs only on another architecture.
- **Test:** `TestMigrationIsNotInterruptedForNodesWithLowerSchemaVersion` and `testdata/bugs/sql/second-migration-is-aborted-for-old-nodes`, which both failed without the fix,
  and `TestExecutableOfAnotherArchitectureIsNoOtherBuild`.
