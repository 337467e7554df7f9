# `callkernel force` times out while the node waits for an election

- **Found by:** trying the way out of a [blocked formation](disk-lost-during-init-blocks-formation.md).
- **Symptom:** With data on a majority of the replicas, `force --yes` failed with "no response within 5s", and forced nothing.
- **Cause:** The node first waits 5 s for a leader, which is also the default timeout of the request.
- **Fix:** The client adds that wait to the timeout of this request. A node that stops answering is noticed 5 s later.
- **Test:** `TestForceTimeoutExcludesElectionWait`, which failed without the fix. On real processes, `force` then completed the formation.
