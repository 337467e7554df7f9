# A disk that was lost during `init` blocked the formation

- **Found by:** the model tester `membership` (D26), in 1 of 80 runs. With a random kill time, it recurred in 3 of 80 more.
- **Symptom:** `init` timed out, no node became ready, and some instances reported "No majority of the voters can be reached".
- **Cause:** A group grows from its creator to all voters through a joint configuration, whose outgoing quorum is the creator alone. Without that
  disk no leader can be elected, and `permitsFormation` refused to replace a joint configuration.
- **Fix:** The creator forms the group again if every other voter is confirmed and has at most one entry after the joint configuration. A change
  follows the entry that ends that configuration, and a committed one would be in one of those logs. A silent, empty or rebooted voter still prevents it.
- **Cost:** None. A creator that [never returns](founder-replaced-during-init-blocks-formation.md) still blocks the formation.
- **Tests:** `TestCreatorThatLosesItsDiskInJointConfigurationFormsGroupAgain`, seen failing without the fix,
  `TestJointConfigurationIsNotReplacedWhileAnotherVoterMayHaveCommits`, and `testdata/bugs/membership/disk-lost-during-init-blocks-formation`.
