# An image of a sole voter did not wait for a voter that had left and returned

**Found by** seed 115 of the simulator's `rollouts` scenario, on its first 200 seeds with long partitions. It is another input of [A3](a3-old-image-overwrites-majority.md), and was not run on real processes.

**Symptom.** An image from a time of one copy led after 5 minutes in a partition with spare nodes. The instance then stopped with two histories. Without a peer to fence it, the image answered reads.

**Cause.** The image's membership record had one later voter as `leaving`. When the spares declared it dead, it counted as departed before the image, so only one possible voter seemed silent.

**Fix.** A departed node is a possible voter if its entry has changed since the image (`hasDepartedSinceBase`).

**Rejected.** Noting the return when the process sees it: the image can start after the node was declared dead.

**Cost.** A sole voter without a restart proof needed `callkernel force` if two nodes that were leaving when it stopped were declared dead while it was down, until [a later fix](scale-down-blocks-rebooted-single-copy.md).

**Test.** `TestImageOfSoleVoterWaitsForVoterThatHadLeftInItsRecord`, which fails without the fix.
