# A partitioned leader marked its instance as complete

**Found by** a model tester.

**Symptom.** `restore --at` exited with 0 without a commit that the successor had confirmed 0.1 to 0.4 s after a partition, and had not archived.

**Cause.** A mark trusted that a majority had responded within a timeout. Followers whose connections are reset elect a successor sooner.

**Fix.** A mark gets a time only if a majority confirms the leader after that time. The exception for late passes is gone.

**Cost.** One round of heartbeats per instance and interval, also while it is idle. A shutdown of all nodes leaves up to one interval after the last mark
unproven.
Idle nodes with an archive no longer become quiescent: three with 48 instances use 6.3 to 6.6% of a core together, and used 2.0 to 2.2%.

**Test.** `TestPartitionedLeaderMarksNoLaterTime`, the scenario `archive`, and the case `archive/partitioned-leader-marks-instance-complete`.
