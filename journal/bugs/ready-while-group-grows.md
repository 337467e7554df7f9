# A restarted node was ready while a growing group had two voters (fixed)

- **Found by:** `testbed sim --scenario rollouts --seed 7000315`, as a violation of G11.
- **Symptom:** A service of two nodes gained three during a rollout. The restarted node became ready, the other one was killed, and a group whose
  third replica was still a learner had no majority until that node returned.
- **Cause:** Only the leader reported a missing copy, and its latest report predated the rise of the replica count.
- **Fix:** A node that has never been ready also counts the voters of its own replicas.
- **Test:** `TestRestartedNodeIsNotReadyWhileGrowingGroupHasTwoVoters`. Without the fix, 7 of 60 seeds failed.
