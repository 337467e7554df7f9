# A callee's report of the remaining time let calls charge after their deadline

- **Found by:** the model tester `deadlines`. Both cases are regressions of 050e0308.
- **Symptom:** After a restart of its caller, a call accepted a signal 3 s past its deadline, and charged.
- **Causes:** The caller sent the signals that it had held before it cancelled. And it believed any remaining time, also one that a former leader with a slow clock had made too long.
- **Fix:** 050e0308 is undone. The first cause had a small fix, but the second could only be bounded by one timeout.
- **Cost:** [The early end](caller-failover-expires-call-early.md) is open again.
- **Tests:** `testdata/bugs/calls/held-signal-overtakes-deadline` and `slow-sender-clock-outlives-timeout`, which failed with that commit.
