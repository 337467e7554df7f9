# The documented restore fails while exactly one other node of three runs

- **Found by:** a model tester, in 3 of 3 runs.
- **Symptom:** `recover --database` exits with 1 and "could not write instance", also with `--force`. The instance stays down. No lost row was seen.
- **Cause, from code and logs:** `Node.requireLeader` returns as soon as `waitForMajority` holds, before it reads `recovery.Force`. Two voters with logs but without data form that majority, and `findReplaceableGroup` refuses while a member is silent.
- **Failed attempt:** `requireLeader` counted a majority only if this node or a responding one had data. The script and its two variants still failed: the node with the restored file
  reported both data and a majority, and still could not write. Why was not traced.
- **At first:** Open. The silent node may hold the only intact replica, so a restore past it must still need `--force`.
- **Test:** `testdata/bugs/recovery/restore-fails-while-one-node-is-down`.
- **Outcome:** Fixed. The recovery took a leader without data for a usable one, and so never forced the restore. It now requires data.
