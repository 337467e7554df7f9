# Clock skew made a re-drive charge twice

- **Found by:** a model tester.
- **Symptom:** A handler read a child's failure from its status, and paid by invoice. After a failover to a slower clock, the re-drive repeated the child.
- **Cause:** The child's end and the later effect were ordered by the wall times of two nodes.
- **Fix:** Both store the instance's commit number, from format 9 on. Without it, every effect with a later sequence number counts, unless the parent's end has cancelled the child. Only steps of format 6 and earlier, which have no sequence numbers, are still ordered by time.
- **Cost:** One varint per step, and per failed child.
- **Test:** `TestDeferralOfFailedChildIgnoresWallTimes`.
