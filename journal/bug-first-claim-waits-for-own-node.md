# A new instance gets no shards after a failover (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** The keyed calls of a new instance wait although it has failed over. It happens in a service with listed shards when the instance's own
  node is lost before the instance has first started. Start that node again.
- **Cause:** Only the node of an instance's name may add shards to it, and `withholdAddedShards` cannot tell the first assignment from a move.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/first-claim-waits-for-own-node`, which is expected to fail.
