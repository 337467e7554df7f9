# D10: four unrelated crashes stopped failover for 55 s

**Found by** the model tester `history`.

**Symptom.** The leader was killed four times, 15 s apart, during one healthy long handler. The followers then waited for the dead node.

**Cause.** Every crash raises a long handler's `CrashCount`, and 4 made it a culprit.

**Fix.** That count is evidence only if the three processes before also died within 10 s of their starts. Attributed crashes count as before.

**Cost.** A handler that kills its process after more than 10 s moves between the nodes of its group until its marker window covers the crash.

**Test.** `TestSpacedCrashesDuringOneHandlerDelayNoFailover`.
