# The deploy that upgrades from 0579392 drops a new `OnResult` hook (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A new `OnResult` hook does not run for some calls. It happens when the hook is added in the deploy that upgrades from 0579392. Upgrade
  first, and add the hook in a later deploy.
- **Cause:** A call's need for a hook is stored only from format 7. An old node finishes the call without it.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/upgrade-drops-new-onresult`, which is expected to fail.
