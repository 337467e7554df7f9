# Checks that changed with the identity rules

Five rules replaced mechanisms that many tests exercised: the format gate, the cold start, one commit path, `init` with its lock, and fixed shards.
A model reviewer who had written none of them read the changes to the Go tests, the simulator, its mutations, the audit and CI since b445def9. For each it asked
whether a rule forces it, and whether a deleted test covered behaviour that still exists. It read the CLI's tests and the testbed only in part, and no script.
Its own replacements have no second reader.

## Tightened or restored

| Change | Verdict | Now |
|---|---|---|
| The init tests repeated every recovery that the status advised, with 500 ms instead of 100 | **Looser, and it hid a bug.** The status kept a recovered instance's fence until `Setup` had returned, and each repetition stopped the starting kernel. Under the race detector that never ended: 763 takeovers in 270 s | A recovery clears the fence from the status (`TestRecoveredInstanceAdvisesNoRecoveryDuringItsSetup`, seen failing). The tests use 100 ms, and repeat only for a peer that the report lists as unreachable |
| The failure that had prompted that change | Not new, and safe. An empty database does not know its predecessor, so a peer that missed the recovery fences it again | It has its own test, and a sentence in the manual |
| Three mutations patched the WAL's sync, which no running instance uses | No check detected them | They patch the log. Two also stay on the WAL, with tests of package `database` |
| The tests of removed or retired former owners, and of `Wait`, `Cancel` and `GetStatus` at a removed instance, were deleted | The code remains, for data of b445def9 and for instances without shards | Three new tests. CI also runs `key-repeats-after-shard-move`, the only check of a lookup at a former owner between nodes |
| Four tests of lost disks and offline recoveries ran under `Development` | They missed the lock | They run `init` |
| `checkFenceOfMove` accepted every "cannot confirm" | Forced, since two copies no longer confirm each other, but wider than needed | The reason must name a peer that has had a loss, or runs on a copy |
| `Environment.ServiceID` skipped `init`'s probe of peers | The testbed never ran that probe | It runs, and exempts only that id |
| The audit attempted no shard move | Less coverage | Each removal first offers a directory with swapped shards and calls `Drain`, under load. Both must be refused |

`TestRemovedLineOfDeadNodeKeepsTheOtherCopies` was reported as loosened after a failure under load, but equals its text in b445def9. That failure left no log, and
did not recur in eight runs under the race detector beside other load.

## Still looser

| Change | Why it stays |
|---|---|
| `slowSyncDuration` was 150 ms instead of 300 | **It hid a regression,** and is 300 ms again, with expected failures. A single copy's commit has two syncs, and at 300 ms each three of six cases miss 80% of the goodput ([the numbers](one-commit-path.md)) |
| The simulated creation never combines a lost disk with a power loss | With both, 5 of 200 seeds wait and advise `force`, as G9 permits for a double fault. None lost data. The simulated operator has no step that forces a new service |
| `callers_cut_off` makes a call first, or allows 5 s instead of 2 | A new service no longer opens links to its callers, so a leader may have none to probe. The earlier check fails in 1 of about 1,080 seeds |
| `TestRandomBitFlipsGiveNoWrongValue` requires no report for a killed node's database and WAL | The log repairs every page of its small database. No wrong value is still required, but damage to an older page after a kill has no case |
| `TestCallOfRolledBackBatchTakesEffectOnlyOnItsNextInstance` is deleted | Only a shard move made a repeated batch reject its call deterministically. Attempts with `Shutdown` and with a drain did not. The audit checks such calls |
| The audit drains with `ForceDrain`, and the testbed attempts no shard move | All instances of the audit own shards. The simulator and the testbed call `Drain` |
| Package `apitest` and two tests of restored files use `Development` | Their subject is the fence of an empty or old database. Under a lock an empty disk never gets that far, which package `integration` tests |

## Forced by a rule

- The tests and mutations of shard moves, relisted names, surveys, confirmers, background checkpoints and releases before b445def9 went with their code.
- `TestDrainedInstanceAnswersNoQuery` would now fail: a drained instance keeps its shards and rows, so its answer is right.
- Two remaining voters reboot one at a time, and a simultaneous reboot asserts the wait. `TestColdStartWaitsForLearner` is stricter than its predecessor.
- A single copy is rolled back with its log, since the log would repair the database file alone.
- The audit is stricter: no exception for a routing key's owner, and none for the earlier release.

The run with double faults also found a defect of the simulator. A scheduled submission could follow the loss of all disks, and was then reported as a repeated key.
