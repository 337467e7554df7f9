# One harness for the reproductions

**Problem.** Each model tester had a directory in `testdata/bugs`, and most had copied another's harness and changed it. There were 44 directories for 484 cases,
26 harnesses and 11 versions of `cluster.py`. Nobody could find the cases of one mechanism, and a change of the API needed the same edit in many programs.
`wait_until` had four contracts, and `stop_node` sent SIGKILL in three harnesses and SIGTERM in two. A driver that ended without checking anything passed.

## Options

| Option | Result |
|---|---|
| Only group the cases by subject | Done first, as a move: 12 subjects. `.ci/reproductions` selects the same 141 cases by name |
| One Go program for all cases | Not tried. The handlers are often the trigger, and some programs must compile against 79e4adc, 0579392 or b445def9 |
| Keep a `run.sh` in each case | Rejected. Those scripts had 2,629 lines and only chose a harness. The runner now creates the namespaces, and `case.py` names its service |
| **One Python package, one Go base, and a service for each program that really differs** | Chosen. There are 12 services. Four pairs of programs became one program each, and so did nine copies of a `main.go` and one more program |
| One polling interval | Rejected. Many predicates send requests, so the interval is part of the workload. Each service keeps its 50 or 100 ms |
| Cache every executable for the run | Rejected. Most programs with a case's own handlers are used once. The others, the CLI and the earlier revisions are built once per run |

| | Before | After |
|---|---|---|
| Lines | 30,398 | 26,581 |
| Lines of the harnesses, with the handlers and steps that cases share | 9,336 | 6,833, of which 981 are common to all services |
| Pairs of files with repeated runs of 6 lines | 370 | 298, nearly all between the handlers or drivers of two cases |

The target for the harnesses was about 5,000 lines, and is missed. Each case now imports by name what `from cluster import *` gave it, which added lines.
A full run took 137 core-minutes before, with a cold build cache, and 46 and 76 after, with a warm and a partly warm one. So the gain of the shared builds was not measured by itself.

## What changed for a case

No limit, sleep, workload or seed changed. These details did:

- Only `report_result` or `report_verdict` is a pass. `TestOnlyAVerdictOfTheHarnessIsAPass` tries the other ends.
- There were three networks: loopback, a bridge and a router. Every host is now behind the router, which drops the packets of a partition.
  The `scripted` cases that had run on loopback have a host for each node, as the others of that service had.
- `wait_until` starts no evaluation after its timeout. About half of the harnesses had made one more.
- `/dev/shm` has 16 MiB in every case, as it had in five harnesses.
- A reply that is not JSON is a harness error. Six harnesses had counted it as a lost response.
- Six cases of a smaller SQL program run on `ledger`, through `Tx.DB`. Ten cases in shell are in Python. Operations that no case sent are deleted.
- A load test that no script ran is now the case `upgrades/open-to-open-node-under-load`.

## Evidence

To see that the cases still find their bugs, both harnesses ran 418 of them against a copy of b445def9. That release lacks `Development`, `init` for listed services, `InitOptions` and
`WithInstance`. With a stand-in for only the first, 116 of 211 cases ended with a harness error, so the copy got one for each.

| Verdict of the old harness | Cases | Same verdict from the new one |
|---|---|---|
| Bug reproduced | 63 | 63 |
| Passed | 322 | 322 |
| Harness error | 33 | 33 |

So detection is shown for 63 cases, and for the four that were known issues at a53895c3. The others pass there, or need something that the release lacks.

**No full run was free of unexpected results.** Every case but the known issues has passed on the new harness. The last three runs used later commits, and included a step that moved
identical functions of 23 cases into their services and saved 150 lines. None of their failures came from that step, but it was left out for want of a clean run.

| Full run, all on a busy machine | Unexpected results |
|---|---|
| Old harness, a53895c3 | 2 harness errors: the cases that use `sqllibraries` needed the network for a checksum. The harness now joins both `go.sum` files |
| New harness, a53895c3 | 2 errors of the conversion, both fixed: a dropped `**options`, and a node that a case defines twice. `slow-query-never-leaves-initial-limit` missed its bug once, with 678 of 1,200 queries against a limit of 600. It then found it in 3 of 3 runs, as the old harness did |
| With controls, 970 runs on five cores | 8 builds lost files of Go's cache, which were deleted meanwhile. The 3 stale controls and the 1 race below |
| Without controls | The 2 faults of the product below |
| On five cores, at a load average of 400, read after 456 cases | Again the race and the frozen disk. `status-omits-redrive` had a harness error, and `broken-link-slow-handover` missed its median of 2.5 s. Neither was traced |

## Open

- The controls of `declared-alert-is-refused-after-deadline`, `failed-compensation-selects-fallback` and `upgrade-refusal-selects-fallback` fail, and fail in the same way on the old harness.
  The first two expect a re-drive that is now refused, and the third a refusal that 0579392 does not make.
- `scale-down-blocks-rebooted-single-copy` waits until exactly two nodes are dead. In two overloaded runs a third followed the second within 0.2 s, which was a harness error. It should name the two.
- `frozen-disk-stops-whole-process` met the race of its [known issue](bugs/frozen-disk-stops-whole-process.md): six threads were in `ext4_page_mkwrite`, and a `Submit` took 10 s. It failed in 2 of the 4 full runs of the new harness.
- In one run of `full-leader-fails-forwarded-submit`, a node was reported as slow after its disk had been full twice, and `status` failed for over 60 s.
- 50 cases of shard moves run 17 scenarios between them: 21 run `move_by_reload`.
