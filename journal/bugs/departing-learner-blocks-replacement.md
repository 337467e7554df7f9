# A departing learner blocked the replacement of a voter

- **Found by:** the simulator's scenario `failover`, after an unrelated change had shifted its schedule.
- **Symptom:** A node's `Shutdown` waited five minutes and returned `replicas_needed`, although a node was free to take its copy.
- **Cause:** A group moves one copy at a time, and waited for a learner on a node that had left DNS. A departing learner is never promoted.
- **Fix:** The group no longer waits for such a learner.
- **Test:** `TestDepartingLearnerDoesNotBlockNextLearner`, seen failing without the fix.
