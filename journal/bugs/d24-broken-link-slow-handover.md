# D24: a broken link within a service was noticed after 3.4 s

**Found by** the model tester `history`.

**Symptom.** Instances moved 3.3 to 3.6 s after the packets between two busy nodes of one service were dropped.

**Cause.** The test of the link began only after 2.2 s without a report.

**Fix.** A node that is neither quiescent nor congested also begins it after two missed heartbeats of replication.

**Cost.** A few probes after each short stall.

**Test.** `TestBrokenLinkBetweenBusyNodesOfOneServiceIsNoticedSoon`.
