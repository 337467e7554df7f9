# A re-drive during the upgrade from 0579392 suspended an unchanged handler

- **Found by:** the model testers `ledger` and `cancels`.
- **Symptom:** The re-drive was suspended with `the new child step "hold" may repeat the saved step "charge"`, also after the upgrade.
- **Cause:** Two executables had saved the steps of the failed run. Only `Step.Sequence` showed that a repeated step differs from a later saved one, and format 6 lacks it.
- **Rejected:** Waiting for format 7 would stall re-drives that work. One `Build` for all inherited steps would hide a rename after the takeover. Timestamps depend on clocks.
- **Fix:** A takeover ranks the steps that have no sequence. The rank is in `Step.Duration`, which 0579392 stores and ignores for a `Do` or a child.
- **Cost:** None.
- **Limit:** A [takeover on a 0579392 node](old-takeover-suspends-redrive.md) ranks nothing.
- **Test:** `TestTakeoverOfEarlierFormatOrdersStepsOfTwoExecutables` fails without the fix. `testdata/bugs/upgrades/upgrade-suspends-redrive` is the case.
