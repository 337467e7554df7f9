# Congestion cancelled the replacement of a crashed node

- **Found by:** `testbed run lost-machines --seed 1` at a2f3810d, on a machine whose disk and cores other work shared.
- **Symptom:** 20 s after a node was destroyed, two instances added a learner, removed it again within 2 s, and stayed with two copies. The scenario then rolled
  back a second disk and destroyed the third, so those instances lost a majority of their disks, and 322 commits.
- **Cause:** `crashReplacement` grows with the leader's congestion, and `isAvailable` compared the silence with its present value. The snapshots of a replacement
  lengthen commits, so the crashed node counted as available again, and its replacement as surplus.
- **Fix:** Once that timeout has passed for a follower, it stays passed until the follower responds.
- **Test:** `TestCongestionCancelsNoReplacementOfCrashedNode`, which fails without the fix.
- **Cost:** None measured.
- **Limit:** A node that is congested beforehand still waits longer than 20 s, by design. The scenario allows 24 s, so it needs a machine with headroom: in two further
  runs on that busy machine, one of 0579392 and one of a2f3810d, no replacement had begun by then, and both lost a majority.
