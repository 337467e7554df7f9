# Review of the checks that changed with database format 9

A model reviewer that wrote none of these changes read each change to a check that existed at 6209476b:
`git diff --diff-filter=MDR 6209476b HEAD -- '*_test.go' testdata internal/testing .ci scenarios`.
"Read" means that the verdict rests on the code alone. The reviewer wrote the restorations, and no second reader has checked them.

| Check | Change | Reason | Verdict | How it was checked |
|---|---|---|---|---|
| Simulator, `checkFenceAfterHello` | Ignored any Hello whose stream was refused | A replica refuses streams until it leads (`lost-disks`, seed 67) | Was weaker. Restored: exempt only until `Open` returns | A multiplexer that refuses its first stream while an engine listens failed 0 of 80 seeds, and now fails 2. Without that bug, 500 seeds pass |
| Simulator, early timeout of a `Select` | Applies within a process despite clock steps, but never across processes | Every clock of `signals` now has errors | Was weaker across restarts. Restored by `TestSelectTimeoutSurvivesRestartWithTrueClocks` | A restart that expires saved timeouts passes 100 seeds of the scenario, and fails that test at seed 4 |
| `paths`, branch conflicts | After any re-drive, an invisible fallback did not count against an enclosing node | A re-drive cannot know of it. Program 1,900 shows that after a termination | Was weaker. Restored: exempt only after a termination or an expiry, which are new interruptions | Program 1,900 fails without the exemption. It and programs 1 to 149 pass with the narrow one |
| `paths`, invisible fallback | Did not run once the attempt's context had ended | A termination ends that context | Was weaker for crashes and deploys. Restored in the same way | The same programs |
| `paths`, other changes | Counts repeated effects of a `Do`. More re-drives and refusals, only in the new trials | New interruptions and retention limits | Stricter | Read |
| `wait-cycles` in CI | 1,000 seeds instead of 200 | Seeds 1 to 200 no longer reach `drain_dependency_bound` | More seeds for safety, but a weaker coverage requirement. Accepted | Seeds 1 to 600 count 12 events at 6209476b and 8 now, which shows no loss of the path |
| featureaudit, effects | After a restore, a done call may have the effect of another run, if the report lists a lost and an extra effect | Forced replicas can keep an uncommitted run | Weaker: it applies to every scenario with a restore, and only `forced-tail` is known to need it. Not restored, since those runs are not deterministic | Read |
| featureaudit, `forced-tail` and gaps | Runs by default, and requires the restore report instead of the effects. No gap is accepted | Fixed known issues | Stricter. Violations of the effects still fail it | Read |
| Simulator, query timeout | Accepted from the loss of all disks until the restore is installed | No node can answer | The old check was wrong. As strict otherwise: other errors and wrong counts still fail | Read. The other user of `unrecoveredInstances` was exempt already |
| Simulator, `archive` | Restores without `AllowsEarlier`, checks the claimed time and gaps, and exempts no paused leader. Half of the seeds with a low `RetainedBytes` have one long outage | A restore must prove its time. Shorter outages rarely cause a gap | Stricter checks, with fewer seeds for the other faults of the store | Read. A third of the seeds still lose all disks |
| Simulator, clocks and `groups` | Clock errors in most scenarios, backups, half-full disks, reads in result hooks | New faults and checks | Stricter, except for the `Select` above | Read |
| `TestLeaderInTermOfForkContinuesAfterForkHasStopped` | The evidence of a fork stays until that node answers with an empty disk | A partition looks like stopped nodes | As strict, for the new behaviour | Read. The final assertions are unchanged |
| `TestTwoHistoriesStopTheInstanceOnEveryNodeUntilOneIsDeleted` | Its setup is a function | Shared with a new test | As strict | Compared line by line |
| `TestFirstHandshakeFollowsFailover`, `TestFenceStoresNoRunOfItsRolledBackTransaction` | A silent node cannot be dialed during `init` | `init` waits for a node that accepts | As strict | Read |
| `cancels/declared-alert-is-refused-after-deadline` | The child has an `OnAbort` hook. The control expects a refusal | A `Do` is an effect from its start. The control's expectation was outdated | As strict, for the new behaviour | Read. `TestRedriveIsRefusedIfWorkOfExpiredChildFollowsUndoneStep` covers a child without a hook |
| `TestTimeoutCountsFromStartTimeThroughDowntime` | Requires an expiry and a success | The timeout counts from the start time | As strict, for the new behaviour | Read |
| Tests of resolved timers | Downtime instead of a clock step | Timers ignore steps | As strict. They are newer than 6209476b | Read |
| `TestRunRejectsInvalidSteps`, `TestDeclaredRenameFindsStepThatRollbackCompleted` | An unsaved result and a rollback over a started step suspend the run | A `Do` is an effect from its start | As strict. `TestResultThatCannotBeSavedSuspendsRun` has both removed inputs | Read |
| `internal/archive` | The old key is required for a time before the rotation. More times are restored | A base follows a rotation | As strict, or stricter | Read |
| `TestFullDiskCommitsNothingBesideTemporaryTable` | Counts the rows inside the function | A temporary table ends with it | As strict | Read |
| Mutations | Follow moved code | Refactoring | The same faults | Read |
| Format and wire versions, diagnosis texts, signatures, `rolling-upgrade`, PostgreSQL fixtures | New values and parameters | Format 9, wire version 7, new texts | As strict | Read |
