# An old node answers 400 to the repetition of a request that was charged (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A repeated HTTP request gets 400 although its call took effect. It happens in a deploy that adds a request field, when the repetition
  reaches an old node. Send a new field only after every node has it.
- **Cause:** The old node refuses the unknown field before it looks up the idempotency key.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/http-repeat-400-at-old-node`, which is expected to fail.
