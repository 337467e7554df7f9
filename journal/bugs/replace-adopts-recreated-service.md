# `init --replace` adopts an empty service without a fence (open)

- **Found by:** a model tester who made operator mistakes.
- **Symptom:** All disks are lost, and `init` creates the service anew while no copy of its lock is reachable. `init --replace OLD_ID` then
  reports that the service exists, and its empty instances run without `recover`.
- **Cause:** Only the drawing of an id sets `Record.IsRestored`. For nodes that have an id, `advanceInit` only adds `OLD_ID` to the lock.
- **Not attempted:** A refusal unless the record has `IsRestored`. The same path admits a new service that already has commits to peers that know
  the old id, and a refusal would leave that one no command to continue with.
- **Test:** `testdata/bugs/shards/replace-adopts-recreated-service`.
