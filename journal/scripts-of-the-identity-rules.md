# Review of the scripts that the identity rules changed

The rules on [mixed versions](mixed-versions.md), [cold starts](cold-start.md), [one commit path](one-commit-path.md), [`init`](only-init-creates.md) and [fixed shards](fixed-shards.md) changed
over 100 scripts in `testdata/bugs`. A model reviewer who had written none of that read the diff from b445def9, and asked of each script whether it can still detect its bug.
The changes in the last column are that model reviewer's own, and have no second reader.

| Scripts | Verdict | Since then |
|---|---|---|
| Restores, retirements, rollbacks and DNS pods ran under `Development` | **Looser.** Their `init` did nothing, and an empty service started by itself | The `operator` and `procedures` harnesses have no `Development`. Over 30 scripts of `known` and `membership` use `init` too. No product bug appeared |
| `late-peer-still-fences-successor`, `repeated-retire-retires-successor` | Their successors started without a command, which production refuses | A repeated `retire` creates them |
| `recovery-omits-peer-with-undone-drain`, `drain-undone-by-caller-failover` | They relied on a complete drain that is not final | The first undoes `--abandon-service`. The second withholds the new lock, and counts the rows of the remaining instances |
| `drained-instance-accepts-submit`, `submit-undoes-completed-drain` | **Vacuous:** they asserted only the refusal, although `--abandon-service` still drains an owner | They submit after that drain. Seen failing without the check in `CheckSubmission` |
| `key-query-undoes-drain`, `submit-waits-for-removed-instance`, `restored-former-owner-repeats-keys`, `waiting-submits-block-cancel` | **Vacuous:** former owners still exist after a move by b445def9 | They remove, restore or stop one after the upgrade, the last with its 2,500 waiting calls. The removal was seen failing without `isRemovedOrRetired` |
| `drain-drops-key-of-redriven-call` | **Vacuous:** it re-drove nothing | It has its workload again, on the only instance of a service |
| `vacuum-of-old-replicas-stops-instance` | **Looser:** it no longer had files of 0579392, which an upgrade still opens | It runs both variants |
| `backup-refuses-rolled-back-node` | **Looser:** it accepted the refusal that was its bug. That is right for 0579392 | After a rollback to b445def9, the backup must have its row |
| `power-loss-hides-stale-page` | **Vacuous:** it deleted a file that no longer exists, and accepted any failed start | It drops the restart proof and the WAL, and accepts only `corrupt` |
| `drain-ignores-failed-calls`, `drain-loads-every-open-call` | Unchanged, but the new refusals of a drain would have passed them | They require the error about failed calls, and a drain that waits |
| `recovery-misses-running-call` passes `--force` | As strict, since its recovery reaches no peer | It asserts the refusal first |
| The scripts of the limits | As strict as the documented defaults, with two gaps | `two-rollbacks-*` also check the rows after the third node has returned. `second-deployment-retires-originals` asserts the refusal of `--replace` |
| Staging, empty disks, partial restores, damaged logs, copied directories, `rolling-upgrade` | As strict or stricter | |

## Unexpected results of the full run

| Script | Cause |
|---|---|
| `ignored-checksums-hide-stale-page` | **A regression.** After a lost page write and another program's write, a single copy [returned the stale value](bugs/ignored-checksums-hide-stale-page.md). It is fixed |
| `checkpoint-after-crash-reports-lost-write` | It hung. **A change of behaviour:** after another program's write, the start of a single copy now waits for an older reader, as a replica's does. The script requires that warning, and then ends the read |
| `restart-outside-dns-loses-vote` | Its check had been deleted from the harness. It is back, unchanged |
| `reader-after-crash-before-commit-fails-open` | Its write to a running copy is refused now. It asserts that, and the row |
| `rebooted-sole-voter-drops-last-batch` | The last batch is a marker now. It damages the last commit |

`failed-call-outlasts-drain-advice` passed although its shard move is refused. It now drains the only instance of a service. `snapshot-restarts-on-slow-link` passed both of its runs on a busy machine, so its earlier failures remain untraced.

## Still looser

- 37 scripts of shard moves, drained owners and relisted names share six scenarios, which assert the refusal and every row. Their own workloads and controls are gone with the code that they tested.
- 11 scripts of mixed versions share one workload, which asserts the refusal of 0579392 and every call. None has its former trigger or a control, and `upgrade-skips-rename-check` has lost its rollback.
- The `single-copy`, `storage`, `records` and `history` harnesses still set `Development`, as do `rollback-before-new-peer-repeats-call` and `running-majority-cannot-commit`.
  So `second-recovery-lowers-revision` tests the generation that a peer knows, and not the lock's.
- The upgrade scripts of `workflows` and `connectors` write their locks themselves, since their nodes have no admin API.
- Except for the two cases above, the tightened scripts were not seen failing.
