# init timed out after a node lost its disk during the creation (fixed)

- **Found by:** `testbed sim --scenario locks`, in about 1 of 1,400 seeds. No data was at risk, since no instance had run.
- **Symptom:** The node that had formed a group was emptied while it was the only voter, and returned under its name. Each further `init` timed out.
- **Cause:** The nodes that it had invited as learners told the new process their starts, and later deleted their empty replicas. A node without a
  replica replies without a start, which counted as the reply of a superseded process. No group existed that would have made it draw a new start.
- **Wrong guess:** That the learners keep a configuration whose only voter has no data. Scripts that emptied the creator at each of 48 syncs
  did not reproduce it.
- **Fix:** While no complete group is known, such a reply counts until a further start of its sender is known. Forgetting the start instead
  would not last, since the other replies repeat it.
- **Test:** `TestCreatorFormsGroupAgainAfterItsLearnersHaveGivenUp`.

2,000 first starts that each lost a disk then found one more failure. After `init` had discarded a formation, a node took a report from before
that for proof that an instance exists, and `init` returned a lock without having created it. During a formation, only reports with its id count now.
`TestReplicaOfDiscardedFormationCompletesNoLaterOne` checks that.

Seed 8005287, one of 3,500, had a third cause. A discard skipped nodes without data, whose empty replicas then spread the joint configuration of the lost creator
again. They now delete those replicas too, which `TestInitDiscardsJointConfigurationThatOnlyEmptyReplicasKnow` checks.
