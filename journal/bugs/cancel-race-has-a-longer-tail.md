# `cancel-race` had a longer tail than at b445def9

- **Found by:** four seeds on four cores with `--rate-factor 0.5`: a p99 of 52 to 87 ms for cancels, against 19 to 25 ms.
- **Wrong guesses:** the commit pacer, early results, and the pacing of cancels. It had nothing to do with cancels.
- **Trace:** The slow calls came about 200 ms after each kill, when the killed node returned. They belonged to an instance that had not moved, and their latency grew from 20 to 110 ms
  within 200 ms. A log of each hedge showed the restarted follower as the eager one, with an estimated delay of 0 and no message pending.
- **Cause:** Since 8af83230, followers are [ranked by their delay](../replication-shipping.md#the-fastest-follower). A restart clears it, and Raft sends that follower nothing until its next
  heartbeat, so it stayed the fastest. Each commit then waited for its hedge, whose delay of three mean commits grew by a quarter each time.
- **Rule:** A follower to which Raft sends no new entries ranks behind all that get them.
- **Result:** 20 s of the scenario on three cores of a busy machine, with tmpfs, alternately. The p99 of cancels was 36, 56 and 45 ms before, and 29 and 24 ms after. b445def9 had 23, 23, 24 and 29 ms.
- **Test:** `TestRestartedFollowerDelaysNoCommit`, whose slowest call took 39 ms without the rule, and 9 ms with it.
