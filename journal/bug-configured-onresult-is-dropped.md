# An `OnResult` hook that configuration enables is dropped during its rollout (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OnResult` does not run for a call from a node whose setting enables the hook in an unchanged executable.
- **Cause:** A node that has never run `Setup` sends only its executable's checksum. The leader has the same one, and concludes that there is no hook.
- **Why no fix is possible with this API** (an argument, not an attempt): Until `Setup` runs, a node with the setting and one without it make the same
  calls to the library. The first needs the hook. The second may handle the result itself, so running the hook later repeats that work. Deferring both
  would also keep each forwarded call of every service without a hook, with no deploy in progress. Arguments and the environment differ between nodes
  anyway, and omit files. Only `Setup` tells the two apart, and running it on a scratch database would repeat its side effects.
- **Test:** `testdata/bugs/remaining/configured-onresult-is-dropped`, which is expected to fail.
