# An `OnResult` hook that configuration enables is dropped during its rollout

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OnResult` does not run for a call from a node whose setting enables the hook in an unchanged executable.
- **Cause:** A node that has never run `Setup` sends only its executable's checksum. The leader has the same one, and concludes that there is no hook.
- **Failed attempt:** A node that does not know its hooks no longer passed for the leader's executable, so the decision was deferred. The script then
  passed, but `TestDeferredHookEndsUnderSubmittersExecutable` failed: a call of a method without a hook no longer closed. In a service with no deploy
  in progress, each such call would stay until `IdempotencyKeyRetention`, and a later deploy that adds the hook would run it for all of them,
  although their results were handled long before. That repeats effects in plain use, so it is worse.
- **Why nothing narrower exists:** Until `Setup` runs, a node with the setting and one without it make the same calls to the library. Arguments and the
  environment differ between nodes anyway, and omit files. Only `Setup` tells the two apart, and running it on a scratch database would repeat its
  side effects. The application would have to declare its hooks, or a version of its settings, through a new API.
- **Fix:** The node [declares the hook](../declared-result-hooks.md), and `Submit` refuses an undeclared one. The script declares it.
- **Test:** `testdata/bugs/calls/configured-onresult-is-dropped`.
