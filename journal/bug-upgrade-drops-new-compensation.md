# The deploy that upgrades from 0579392 drops a new refund (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A cancelled call's charge is never refunded. It happens when `OnCompensate` is added in the deploy that upgrades from 0579392, and an
  old node handles the cancel. Upgrade first, and add the hook in a later deploy.
- **Cause:** A child's need for a hook is stored only from format 7. An old node cancels the parent without it.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/upgrade-drops-new-compensation`, which is expected to fail.
