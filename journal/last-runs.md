# Runs after the last fixes

The machine also ran CI during the first three. Only documents have changed since 27faf6d7.

| Run | Commit | Result |
|---|---|---|
| All 474 scripts of `testdata/bugs` | 4387ac1c | 397 passed and 76 failed as expected. [`snapshot-restarts-on-slow-link`](bugs/snapshot-restarts-on-slow-link.md) failed unexpectedly |
| The 121 scripts of the model testers' first findings, with controls | 27faf6d7 | 114 fixed, and 5 open. Those of [two owners of a shard](bugs/a16-shard-has-two-owners.md) and [stalled handshakes](bugs/d19-stalled-handshakes-block-peers.md) end with a harness error, as before |
| The recorded history of a model tester, 39 profiles with a new seed | 27faf6d7 | 38 had no violation. `dns` ended with an exception in its own fault script |
| `operator`, `crash-loop`, `lost-machines`, `upgrade-replicated` and `overload` on real processes | 961e2f42 | No violation |
| `go test ./...` on 2 cores without root | 41b7d584 | Passed in 14 minutes |

That model tester derived 168 promises from the documents. At ee6aee56, 89 held, 64 held in the part that was tried, and 8 were broken by four bugs that have since been fixed.
Seven were not exercised. The verdicts do not cover the known issues.
