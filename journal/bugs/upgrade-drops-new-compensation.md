# The deploy that upgraded from 0579392 dropped a new refund

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OnCompensate` was added in the deploy that upgraded from 0579392. An old node handled the cancel, and the charge was never refunded.
- **Cause:** A child's need for the hook was stored only from format 7.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier fix:** 0579392 waits for a missing hook that has failed before. Under an earlier format, a child that needs the hook therefore starts with two failures.
- **Limit:** 0579392 resets that count if it runs an `OnResult` hook of the same child, and no field makes it wait for a new `OnAbort`. The upgrade step,
  to add no hook in that deploy, stays.
- **Cost:** Such a hook shows two failures too many. If an old node finishes the child before its `Start`, it reports a missing `OnResult` until an
  upgraded node runs the instance.
- **Test:** `testdata/bugs/upgrades/upgrade-drops-new-compensation` asserts the refusal, and that no call is lost.
