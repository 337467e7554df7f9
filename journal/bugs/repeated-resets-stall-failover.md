# Repeated connection resets stalled a failover

**Found by** the model tester `records`. Script: `testdata/bugs/replication/repeated-resets-stall-failover`.

**Symptom.** The connections of successive leaders were reset during a healthy long handler, and no process exited. The instance stayed confined to one node
after the fault, and the next real crash stopped it for 58 s. The same counts gave every function a crash marker, so `OnResult` committed after the final state.

**Causes.**

1. A presumed crash was withdrawn only from the memory of the next leader ([D11](d11-resets-count-as-crashes.md)). It stayed if that leader was deposed first.
2. Only a start after a crash armed the timer that clears `UncleanExits`. After a takeover from a live process, the count and the confinement never ended.

**Fix.** `Meta.PresumedCrashes` stores the last 8 processes that were presumed dead. A leader lowers every count by one for each that is alive, before it decides
on a confinement and whenever one reports later. Every start that finds counts arms the timer, which also clears the list.

**Rejected.** Clearing all counts when one process turns out to be alive: resets could then keep a real culprit from being found.

**Cost.** A field in format 7, and one commit for each withdrawal. A database of format 6 gets only the timer. A process that has not been heard yet still counts as crashed.

**Tests.** `TestResetsOfSuccessiveLeadersAreNoCrashes` and `TestUncleanExitsOfDeposedLeaderExpire` fail without the fix. The script had 3 warnings in 5 failovers before, and none in 95 after.
