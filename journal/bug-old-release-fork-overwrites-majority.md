# A fork that 0579392 nodes made overwrote upgraded voters

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Confirmed rows disappeared from every disk, and `callkernel status` exited with 0. It took an unfinished upgrade from 0579392, a disk image
  from a time of one copy, and a partition with two old spare nodes.
- **Cause:** A fork was recognized only while the logs overlapped or the follower was ahead (`journal/bug-a3-*`). From a fork with a longer log, the
  real voters accepted a snapshot, even one that had just recorded the fork as a leader.
- **Fix:** Before a voter gives up its database for a snapshot or a removal with other voters, it asks its own voters (`internal/replication/voter_check.go`).
  If those whose logs end before the offered configuration intersect every quorum that they know, their group cannot have committed it. They keep their
  databases, and record the fork after 3 s. Their nodes report it as a problem, so `callkernel status` fails although the old leader reports none.
- **Failed attempt:** The first version required that no voter had a joint or proposed configuration. The real leader changes its voters as soon as the
  partition ends, so one run of three still installed the snapshot, and then panicked in Raft. The script passed all the same, since the files still had the row's bytes.
  A second one discarded replies after 2 s, and two runs of three lost the rows 13 s after the fork was recorded. Replies now last for 12 queries.
- **Cost:** A voter that has missed a change of the voters installs the last piece of its snapshot a round trip later, or up to 3 s later if a connected
  voter does not answer. Its removal can wait for its next query. No format changed.
- **Limits:** Nodes of 0579392 [keep serving their fork](bug-old-nodes-keep-serving-fork.md), without the rows, until an operator chooses a history. The proof needs enough upgraded voters, such as
  two of three, to answer each other. A voter whose partner stays silent for 3 s or more accepts the snapshot, and only the partner keeps the rows.
- **Tests:** `TestForkWithLongerLogReplacesNoVoter/snapshot` fails without the fix. Its `removal` case passes either way. The case
  `remaining/old-release-fork-overwrites-majority` runs 0579392.
