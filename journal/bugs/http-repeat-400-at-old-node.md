# An old node answers 400 to the repetition of a request that was charged

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A repeated HTTP request gets 400 although its call took effect. It happens in a deploy that adds a request field, when the repetition
  reaches an old node. Send a new field only after every node has it.
- **Cause:** The old node refuses the unknown field before it looks up the idempotency key.
- **Fix:** Before a node answers 400 to valid JSON, 413 after reading a body, or 404 to a method or signal that it lacks, it asks the instance whether
  the key is in use, and then answers 503. The lookup is a request that the instance refuses after it has looked for the key, so a 0579392 leader
  serves it too. A new kind of request would have turned each 400 into 503 during that upgrade. It cannot see a first request that has not reached the
  instance yet.
- **Cost:** Such a refusal takes a round trip, and is 503 while the instance has no leader. A used key with an invalid body gets 503 instead of 400.
- **Test:** `TestOldReleaseRefusesOnlyARequestWhoseKeyIsUnused`, `TestOldReleaseRefusesOnlyASignalWhoseKeyIsUnused`, and
  `testdata/bugs/upgrades/http-repeat-400-at-old-node`.
