# The documented restore fails while exactly one other node of three runs (open)

- **Found by:** a model tester, in 3 of 3 runs.
- **Symptom:** `recover --database` exits with 1 and "could not write instance", also with `--force`. The instance stays down. No lost row was seen.
- **Cause, from code and logs:** `Node.requireLeader` returns as soon as `waitForMajority` holds, before it reads `recovery.Force`. Two voters with logs but without data form that majority, and `findReplaceableGroup` refuses while a member is silent.
- **Fix:** not attempted, for lack of time. Untested proposal: count a majority only if a replica has data. The silent node may hold the only intact replica, so a restore past it must still need `--force`. docs/recovery.md gives the tester's workaround.
- **Test:** `testdata/bugs/members/restore-fails-while-one-node-is-down`, expected to fail.
