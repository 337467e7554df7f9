# Shutdown gave up just before another pod returned

**Found by** the model tester `topology`. In a scale-down to three pods, of which one was being recreated, the leaving pods returned `ErrReplicasNeeded` after about 1 s.

**Cause.** `Shutdown` waited only for nodes that were running. It also ignored a node that had returned while the record still listed it as leaving.

**Fix.** It waits for the latter, and for up to 10 s after the exit of a node whose return would make its own disk dispensable.

**Cost.** Such a `Shutdown` takes up to 10 s longer if that node stays away.

**Remains.** Nodes that shut down at the same time do not wait for each other. None knows which of them will be recreated, and that one has to exit first.

**Test.** `TestShutdownWaitsForPodThatIsBeingRecreated`, which fails without the fix.
