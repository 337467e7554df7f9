# The page counted a refused re-drive as re-driven, and denied the effect behind it

- **Found by:** a model tester.
- **Symptom:** The page showed a green "25 re-driven" although a callee refused one. That call's page said "finished without an effect", although the original charge stood.
- **Cause:** The dialog had only the caller's answer, and the diagnosis only the refused run, which has no steps.
- **Fix:** The dialog follows each new call until its handler starts or it ends. The diagnosis of a re-drive that never started covers the call that it was to repeat.
- **Test:** `TestPageReportsRefusalOfCalleeAndStandingEffect`.
