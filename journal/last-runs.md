# Runs after the last fixes

The machine also ran CI during the first three. Only documents have changed since 27faf6d7.

| Run | Commit | Result |
|---|---|---|
| All 474 scripts of `testdata/bugs` | 4387ac1c | 397 passed and 76 failed as expected. [`snapshot-restarts-on-slow-link`](bugs/snapshot-restarts-on-slow-link.md) failed unexpectedly |
| The 121 scripts of the first bug list, with controls | 27faf6d7 | 114 fixed, and 5 open (E1 to E3). Those of A16 and D19 end with a harness error, as before |
| The recorded history of the model tester `records`, 39 profiles with a new seed | 27faf6d7 | 38 had no violation. `dns` ended with an exception in its own fault script |
| `operator`, `crash-loop`, `lost-machines`, `upgrade-replicated` and `overload` on real processes | 961e2f42 | No violation |
| `go test ./...` on 2 cores without root | 41b7d584 | Passed in 14 minutes |

That tester's verdicts on the 168 promises, at ee6aee56: 89 held, 64 held in the part that was tried, and 8 were broken by four bugs that have since been fixed.
P7, P42, P159, P161, P162, P164 and P165 were not exercised. The verdicts do not cover the known issues.
