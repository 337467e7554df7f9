# A re-drive that started under 0579392 was suspended after the upgrade

- **Found by:** a maintainer, from reading the fix of [a related case](upgrade-suspends-redrive.md).
- **Symptom:** An unchanged handler was suspended with `the new child step "hold" may repeat the saved step "charge"`, if the upgrade came between the takeover and the repeated hold.
- **Cause:** 0579392 replaces an undone step by an `ErrorStep` with its `Epoch` but no `Build`, so nothing showed that one executable had both steps.
- **Fix:** Such an `ErrorStep` also matches the `Build` of another step of its `Epoch`.
- **Failed attempt:** Replacing its `Build` separated it from the `Do` steps of 0579392, which have none (`TestStepsWithoutBuildStayDistinctBesideChildWithBuild`).
- **Cost:** None.
- **Limit:** [No other step of that process may remain](old-takeover-suspends-restarted-run.md).
- **Test:** `TestRepeatedStepWithoutBuildGetsThatOfItsProcess`. `testdata/bugs/upgrades/old-takeover-suspends-redrive` failed without the fix.
