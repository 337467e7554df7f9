# Queries stayed at a deposed leader whose writer was blocked

- **Found by:** the script of the [hung migration](hung-migration-keeps-instance.md), once its instance failed over.
- **Symptom:** Another node ran the instance, but queries timed out for as long as the former leader's writer was blocked.
- **Cause:** Only the writer closed the instance's endpoint. While that exists, the multiplexer routes its own node's dials to it, and accepts other nodes' query streams.
- **Fix:** The node closes the endpoint of an aborted engine once another node runs the instance.
- **Test:** `TestQueryLeavesDeposedLeaderInStalledCommit`. It and that script failed without the fix.
