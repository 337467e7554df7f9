# A returned error was never retried after a failed alert

- **Found by:** the model tester `replays`.
- **Symptom:** A refund replayed one 503 for ever.
- **Cause:** A partly completed child replaced the errors before it in every attempt, but only a re-drive repeats a child.
- **Fix:** It replaces them only in the commit that fails the run. The log names the child, and `DeclareRemovedStep` exempts it.
- **Cost:** An ordinary retry repeats a returned error even after a partly completed fallback, unless it has [a later cause](wrapped-error-retries-replaced-step.md). No record tells a fallback from an alert.
- **Test:** `TestMinimalProgramsKeepOnePath/failed_alert`.
