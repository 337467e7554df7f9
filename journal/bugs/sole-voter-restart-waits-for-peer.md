# A leader that had become the sole voter had no restart proof

**Found by** the model tester `regressions`. After `replicas` fell from 3 to 1, a restart of the process blocked the instance while one caller was down.

**Cause.** The fix of A18 stored a proof only if the engine had opened as a sole voter.

**Fix.** Every leader stores the proof, and only a sole voter checks it. Opening it at the first commit as a sole voter would miss an idle instance.

**Cost.** One descriptor for each instance that a node leads, and one page of tmpfs for each that it has led.

**Test.** `TestLeaderThatBecameSoleVoterRestartsWhileCallerIsDown`.
