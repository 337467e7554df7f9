# Seeds that still fail

A seed selects another run after most changes, so each is given with its commit. No seed below showed a second effect, but each stops before the final check
of its history.

| Scenario, commit | Seeds | What is known |
|---|---|---|
| `faults`, b882751 | 403500511 | A livelock: 300,000 events in five virtual minutes, long after the last message. Not traced |
| `faults`, 2bb5974 | 504000118 | A timer or delayed call is still due 30 minutes after the faults ended. Not traced |
| `deploys`, 3b026d0 | 307402639 | A run stays suspended: one attempt continued past `backlog_full` from `CallChild`, and later ones return the replayed error |
| `deploys`, b882751 | 404900127 | Two calls of `payments.timed` stay bound. Not traced |
| `failover`, 3b026d0 | 306103680 | A takeover exceeds 2 s, because the caller keeps greeting the stalled former leader |
| `failover`, 3b026d0 | 306105165 | A handover exceeds 250 ms, because the successor still holds its old writer |
| `failover`, b882751 | 402101170 | One handler kills four nodes, not three. Not traced |
| `lost-machines`, 3b026d0 | 306801711 | A crash interrupts `ForceInstance`, and the simulated operator does not repeat it |
| `lost-machines`, 3b026d0 and 2bb5974 | 305200255, 308000208, 307801197; 501300804 | A process exits with `commit_unknown`. In the first two that is right after a forced continuation, and the check should accept it |

Six further `lost-machines` seeds at 3b026d0 were a deadlock: an operation inside a `View` waited for the next engine, which that `View` kept from opening. They pass
with the fix, which has no scripted test yet. Seed 501300932 at 2bb5974 has the same symptom and predates the fix.
