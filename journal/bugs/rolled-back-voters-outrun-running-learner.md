# Two rolled-back voters did not wait for a former learner that was running

- **Found by:** reading, during the attempt on [the stopped learner](two-rollbacks-ignore-former-learner.md). It was shown in the simulator only.
- **Symptom:** Two disks are rolled back to a time at which the third replica was demoted. That node runs, but answers a moment after the two have met. They commit a second history.
- **Cause:** A start asked the learners, but waited only for the voters.
- **Fix:** If the group has a learner and no voter is running, a start without a proof also waits for the other members and the placed nodes. As for a sole voter, it does not wait for a node that refuses the connection, and for no other longer than an election timeout.
- **Cost:** Such a start takes about 1 s longer while one of those hosts is silent. A third node that is down, or answers later, is still ignored.
- **Test:** `TestRolledBackVotersAskRunningLearner`, which failed without the fix with "commit 8733 has two values".
