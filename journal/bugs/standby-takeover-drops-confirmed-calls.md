# A takeover by the synchronous standby left confirmed calls unsent

**Found by** a model tester.

**Symptom.** Of 600 confirmed calls, 100 became `in_doubt` and were never sent.

**Cause.** The relay committed a batch that it had only read, after an interrupted statement had made it visible. The standby lacked the batch, so the takeover
looked like a restore.

**Fix.** The relay rewrites the row of a batch that it has not formed in the same round. It also refuses to commit a batch that PostgreSQL no longer has, which
it had taken for an empty one.

**Cost.** One more commit after an error or a change of the leader.

**Test.** `TestTakeoverAfterInterruptedBatchLosesNoCall`, `TestKernelCommitsNoBatchThatPostgreSQLLacks`, `TestGuaranteesHoldThroughTakeoversAndRestores`.
