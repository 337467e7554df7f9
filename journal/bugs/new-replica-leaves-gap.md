# A new replica left a gap after a short outage of the archive

- **Found by:** a model tester, with the feature audit.
- **Symptom:** A node that had got its replica during the outage took over, and the archive had a gap.
- **Cause:** A snapshot omitted the retained log.
- **Fix:** It begins with the unarchived entries, which the receiver keeps. [The design](../unarchived-entries.md) has the costs.
- **Test:** `TestUnarchivedEntriesReachNewReplicas` and the scenario `new-replicas` of the feature audit fail without the fix.
