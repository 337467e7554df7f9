# The deploy that upgraded from 0579392 dropped a new refund

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OnCompensate` was added in the deploy that upgraded from 0579392. An old node handled the cancel, and the charge was never refunded.
- **Cause:** A child's need for the hook was stored only from format 7.
- **Fix:** 0579392 waits for a missing hook that has failed before. Under an earlier format, a child that needs the hook therefore starts with two failures.
- **Limit:** 0579392 resets that count if it runs an `OnResult` hook of the same child, and no field makes it wait for a new `OnAbort`. The upgrade step,
  to add no hook in that deploy, stays.
- **Cost:** Such a hook shows two failures too many. If an old node finishes the child before its `Start`, it reports a missing `OnResult` until an
  upgraded node runs the instance.
- **Test:** `TestChildOfFormat6RequiresOnlyItsCompensateHook` fails without the fix. The case `remaining/upgrade-drops-new-compensation` runs 0579392.
