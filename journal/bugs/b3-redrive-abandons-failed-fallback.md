# A re-drive ignored an effect below a failed child

- **Found by:** the model testers `workflows` and `operator`.
- **Symptom:** A fallback charged through its own child and then failed. The re-drive repeated the first choice, and charged again.
- **Cause:** Every failed or cancelled child counted as having no effect.
- **Fix:** A started child counts as having one, unless its final status says `HasNoEffect`. Counting every started child was rejected: a re-drive
  would never return to a first choice whose fallback had also been declined. If the handler returns the error of the first choice, the partly
  completed child takes its place as the cause.
- **Cost:** Wire version 5 and format 7. Before those, each started child counts, and so do compensated effects below it. A run with several failed
  children can then need several re-drives.
- **Test:** `TestRedriveContinuesFallbackThatFailedAfterItsEffect`; `TestRedriveRepeatsFailureWhoseFallbackHadNoEffect` is its control.
