# A re-drive after the upgrade charges twice for a step that was renamed under 0579392

- **Found by:** the model tester `crashes`.
- **Symptom:** Under 0579392 a run charged in step A and failed. A deploy renamed A to B without a declaration, which 0579392 missed, and B was declined in a re-drive.
  A second re-drive after the upgrade charged in B and ended `done`.
- **Cause:** The takeover [ranks](upgrade-suspends-redrive.md) the `ErrorStep` of B after A, and `checkNewStep` takes that as proof that the steps differ.
- **Failed attempt:** No rank for a failed child that another `Build` saved in a later `Epoch` than a standing step. The case still failed with it, and a unit test
  that passes without it showed an unchanged handler suspended: its repeated hold was declined in a re-drive after a deploy, while its charge stood.
  Why the case still failed was not determined.
- **Argument (from reading, and no proof that a fix is impossible):** The two failed runs have the same steps: a standing child of one `Build`, and a later failed child of another. No rule on those steps alone serves both.
- **Not attempted:** Reading the superseded runs, which differ until they expire. A simple form of that [charged twice](continued-redrive-charges-renamed-step.md).
- **Fix:** The rule of [the re-drive of a prefix](../redrive-prefix.md). A second re-drive of standing steps without sequence numbers is refused.
