# D3: a scale-down during a rollout took majorities

**Found by** the model tester `membership`.

**Symptom.** Seven pods were scaled to three while one of the three was replaced. `Shutdown` gave up after 1 to 3 s, and 3 to 5 of 12 instances ran nowhere.

**Cause.** The leader keeps the old voters until the new copies are verified. With fewer staying nodes than copies, all of which voted, a leaving node saw nothing left to wait for.

**Fix.** A voter of a group with more voters than the replica count keeps waiting. A silent learner no longer delays the demotion of surplus voters, so the wait also ends if the third pod never returns.

**Cost.** `Shutdown` lasts until the verification ends.

**Test.** `TestScaleDownDuringRolloutKeepsEveryMajority`.
