# The reports of the audit, a seed and a recorded history at 961e2f42

The model tester `records` examined those of the recorded history. None was of a lost or repeated effect.

| Report | Cause |
|---|---|
| The audit: "a routing key always reaches the same instance" | [The audit's rule](bugs/audit-reports-calls-admitted-during-release.md) |
| `lost-disks`, seed 31000622 | [The simulator](bugs/simulator-replays-lost-commit.md) |
| `OnResult` ran after the final state was visible | [Connection resets counted as crashes](bugs/repeated-resets-stall-failover.md), inferred from the log. Two presumed crashes that are not yet withdrawn can still start the search for a crashing handler, which delays hooks in this way |
| A re-drive failed again after its outage | The checker. That was the first call, whose `Submit` was confirmed late |
| A clone answered while its original was cut off | The rule sampled one moment. A stricter one found [a clone that keeps its replica](bugs/clone-keeps-replica-after-restart.md) |
| The instance of a `WithSameInstanceAs` call, and a sample during scaling | The checker |
| A total of the status page | The harness: the paused nodes had resumed |
