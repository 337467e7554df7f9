# E2: After a power loss, one dead host stops two intact replicas (limit)

- **Found by:** the model tester `known`.
- **Symptom:** Two intact replicas commit nothing if one or both have rebooted while the third voter is down. Start that host, or run `callkernel force`.
- **Cause:** A start without a proof needs a reply from every voter (`hasSufficientReplies`).
- **Test:** `testdata/bugs/replication/power-loss-needs-force` and `replication/known-reboot-stall`.

## No fix can keep G8

1. C stops. B reboots with its intact disk.
2. A is cut off. B and C elect a leader, and confirm a commit. C stops, and B's disk is rolled back to before that election. B reboots.

A and B then have the same disks and memory in both histories, and C is silent. If they commit in the first, they lose a confirmed commit in the second, where only one disk of three has failed.
A's own proof does not help, since A has forgotten nothing. A bound on how long A has not heard B would rest on clocks, against G6. Only a counter outside the disk that survives a reboot could tell them apart, and the library has none.

An earlier demotion of C would avoid the second script's stall, in which B reboots 5 s later. It would cause E1 after every outage of that length, and cannot precede a power loss of all three. It was not tried.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g9). The script asserts that the instance waits, and continues without a loss.
