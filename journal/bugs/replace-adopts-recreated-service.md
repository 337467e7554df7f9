# `init --replace` adopted an empty service without a fence (fixed)

- **Found by:** a model tester who made operator mistakes.
- **Symptom:** All disks were lost, and `init` created the service anew while no copy of its lock was reachable. `init --replace OLD_ID` then
  reported that the service exists, and its empty instances ran without `recover`.
- **Cause:** Only the drawing of an id set `Record.IsRestored`. For nodes that had an id, `advanceInit` only added `OLD_ID` to the lock.
- **Fix:** [`--replace` fences every instance](../replace-fences-every-instance.md), in this case by raising its generation in the lock.
- **Tests:** `TestReplacementFencesRecreatedService*`, and `testdata/bugs/shards/replace-adopts-recreated-service`.
