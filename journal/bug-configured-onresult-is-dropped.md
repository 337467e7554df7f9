# An `OnResult` hook that configuration enables is dropped during its rollout (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OnResult` does not run for a call from a node that has the hook. It happens while you roll out a setting that enables the hook in an
  unchanged executable. Register hooks unconditionally.
- **Cause:** A node that has never run `Setup` sends only its executable's checksum. The leader has the same one, and concludes that there is no hook.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/configured-onresult-is-dropped`, which is expected to fail.
