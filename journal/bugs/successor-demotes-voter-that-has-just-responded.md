# The successor of a stopping leader demoted a healthy voter

- **Found by:** the simulator.
- **Symptom:** Just after a broken link between two followers was repaired, all nodes restarted. Two of three ran again, and one instance committed nothing,
  against G11.
- **Cause:** While a voter stops, the leader demotes at once each voter that it is not connected to. The successor had yet to reconnect to the third node, which
  had responded to the previous leader 20 ms earlier. That left the successor and the stopping node as the only voters.
- **Fix:** A voter that has not exited keeps its vote for one response timeout after its last response to an earlier leader.
- **Tests:** `TestSuccessorOfStoppingLeaderDemotesNoVoterThatHasJustResponded`, and seed 277 of the scenario `operator`.
