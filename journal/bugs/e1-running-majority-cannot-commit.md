# E1: Two running nodes of three commit nothing after process crashes (limit)

- **Found by:** the model tester `known`.
- **Symptom:** One node, C, is demoted, and another, A, crashes before C votes again. B and C then commit nothing until A restarts. The demotion follows a silence of 60 s,
  or of 1 to 10 s after the `Shutdown` of a node from DNS.
- **Cause:** `mustDemote` demotes the silent voter although no spare exists. Its promotion needs both remaining voters.
- **Test:** `testdata/bugs/replication/running-majority-cannot-commit` and `replication/known-demoted-voter-stall`.

## Review of the argument

A model that had not written `replacement-before-demotion.md` checked it. It holds, but shows less than that a fix must break G8. G8 allows either of these, and not both:

1. B and the returned C commit while A is down.
2. A and a rebooted B commit while C is down.

With both, B could be rolled back after the first, and the second would lose those commits. That C's host refuses connections does not help, since C may have run and stopped again
while A was down. So the first can be had, at the price of the second.

## Attempt

I kept the vote of a silent node whose host refuses connections. One run each, on real processes:

| One node has been down for 70 s, and then | Today | Attempt |
|---|---|---|
| It returns, and a second one crashes (both scripts) | No commit | Commits, after 0.5 s in the first script |
| A second one restarts without its proof | 4 of 4 instances commit | 0 of 4 within 75 s |

The change was not kept. Today's stall ends when a supervisor restarts the process that has just crashed. The attempt's stall needs `callkernel force`, or the node that has long been down.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g9). The script asserts that the instance waits, and continues without a loss.
