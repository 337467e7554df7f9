# Spares put a majority into one zone

**Found by** the model tester `procedures`.

**Symptom.** After one process had been down for 20 s, 5 of 12 instances had two voters in one zone. The loss of that zone then lost confirmed rows.

**Cause.** The spares were the next four nodes by rank, and the leader took the first that was available.

**Fix.** The spares include the best substitute of each placed node, and the leader takes the one that shares the fewest hosts and zones with the replicas that stay.

**Cost.** None.

**Remains.** While no node of a zone runs, its replicas go to the other zones, as they must.

**Test.** `TestSpareOfCrashedNodeKeepsZonesDistinct`.
