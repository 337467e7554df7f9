# A restarted successor ran `OnAbort` before the attempt had ended

- **Found by:** a model tester, with `calls/restarted-successor-aborts-before-attempt-ends`.
- **Symptom:** An attempt worked on a partitioned leader while the other nodes restarted. `OnAbort` committed 24 s before its end.
- **Cause:** A node knew previous leaders only from the reports that its process had received.
- **Fix:** Each replica of the instance without a report counts as a previous leader, until a minute after the start of the process.
- **Not changed:** A node that the group has already replaced is not known to a process that has never heard it.
- **Cost:** If a replica is down when a process starts, the abort hooks of earlier runs start up to a minute later there.
- **Test:** `TestOnAbortWaitsForAttemptOfPreviousLeader/restarted_others`.
