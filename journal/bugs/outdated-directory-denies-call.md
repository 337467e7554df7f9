# A node with an outdated directory denied the call of a new instance

- **Found by:** a model tester.
- **Symptom:** `GetStatus` and `Cancel` returned `unknown_call`, and the charge then committed.
- **Cause:** The search for the owner of a call asked only the instances of its own directory and lock.
- **Fix:** While the service's membership record has an instance that those lack, the answer is `commit_unknown`. So it is for a callback token of such an
  instance.
- **Cost and limits:** A node that no other node has told of the new one, as among single copies without connections, still denies the call.
- **Tests:** `testdata/bugs/shards/outdated-directory-denies-call`, which CI runs.
