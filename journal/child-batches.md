# Many children in one commit

## The problem

A handler that started 10,000 children and then waited for them took 15.7 s. The same calls from one `Update` took 0.4 s. `CallChild` waits for its commit, and a run
executes one step at a time, so a handler could not share commits. At the [pacer's](commit-pacing.md) 17 ms, those children would take about three minutes.

## Options

| Option | Verdict |
|---|---|
| `CallChild` returns before its commit | Not built. `Child.ID` would need an id that no rollback changes, and a handler's next action could precede a call that it takes for saved |
| Concurrent steps | Not built. Replay and re-drives rely on one order of the steps |
| One step for all children | Not built. It needs a new stored form, and rules of its own for re-drives and deploys |
| **`CallChildren` saves the same steps as a loop, and batches the new ones** | Chosen |

A batch takes only steps that nothing saved or declared concerns (`History.IsUnrelatedStep`), in an attempt without deferred children. It ends before the first child that fails, and
discards that error. Every other step, and the failing one, takes the path of `CallChild`, so replay, retries and saved errors have one implementation.

| Three replicas of both services in one process, five shared cores; one run each | Loop of `CallChild` | `CallChildren` |
|---|---|---|
| 1,000 children and their waits: µs per child, elapsed and CPU | 1,290; 1,529 | 89; 122 |
| 10,000 | 1,571; 1,722 | 62; 88 |

As a check, a temporary build sent every `CallChild` through `CallChildren`. It passed the tests of children, steps, deploys and re-drives, the generated programs of
`internal/testing/paths`, and 60 seeds each of the scenarios `redrive` and `deploys`. Those make batches of one, so only the method's own tests cover larger ones.
`TestCallChildrenIsCompensatedAndRedrivenUnderFaults` simulates up to 515 children through a failure, their compensation and a re-drive. It passed 600 seeds.

The cost is about 150 lines, and one more method and type in the API.
