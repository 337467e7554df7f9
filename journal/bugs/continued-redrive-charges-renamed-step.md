# A re-drive of 0579392 that continued after the upgrade charged twice for a renamed step

- **Found by:** the model tester `crashes`, in a comparison of random re-drive histories.
- **Symptom:** As in [the related case](redrive-after-upgrade-charges-renamed-step.md), but the second re-drive started under 0579392.
- **Cause:** A regression of acfa3b54, which took two steps of one superseded run as distinct. 0579392 can start a renamed step beside the unreplayed original.
- **Fix:** acfa3b54 is reverted, so the run is suspended.
- **Cost:** [An unchanged handler can be suspended](old-takeover-suspends-restarted-run.md) again.
- **Test:** `testdata/bugs/redrive/continued-redrive-charges-renamed-step`.
