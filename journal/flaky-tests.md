# Tests that failed or skipped themselves now and then

| Test | Cause | State |
|---|---|---|
| Any skipped test | CI did not notice it | `.ci/test` fails on a skip that `.ci/expected-skips` does not list. The short run under the race detector is exempt |
| `TestMovedDatabaseAcceptsTransactionsWhenOpenReturns` | It skipped itself if `Open` reached its timeout of 1 s | The test raises that timeout, and always asserts |
| `audit --dns` | No pause hit a leader, so one promise was untested | Its long pause now selects a leader. Seven of them gave 65 observations |
| `operator`, seed 2165 at 8ac6036 | The simulated release with a higher schema version changed nothing, so it stored its version only at `Start`. An older node rightly followed it | That release now creates a table. The check is unchanged |
| `faults`, seed 951 at 7f5ec8c | The liveness check used a process that had exited during its previous request | Fixed |
| `go test ./...` on a busy machine | The simulator's tests can exceed Go's 10 minutes | `make test` has CI's 20 minutes |
| `overload-3000` | A fast drain leaves no 5 s in which to measure | **Open.** Seed 1 passes again, but nothing ensures that window. It is not in CI |
| `TestLateReloadOfTheDirectoryMovesNoInstanceInCircles` | 32 tests under the race detector contend for the mutex of SQLite's allocator | Not tried again. `-parallel 8` stays, since a deployment has no such contention |
| The simulator's commit monitor | It takes a long queue for a stall | **Open,** and not seen in 1,200 seeds of `lost-machines` |
| `TestSlowPathsKeepThroughputOfBacklog` | Its lowest rate was 2% above its limit | Not tried. It is deterministic, so only a change of the code can fail it |
