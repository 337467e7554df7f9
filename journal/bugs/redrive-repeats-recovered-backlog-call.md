# A re-drive after a recovery repeated that of the lost commits

- **Found by:** a model tester.
- **Symptom:** A charge was unsent in the backup, and failed and was re-driven in the lost commits. A second re-drive was accepted without `--force`.
- **Cause:** The refusal inferred the age of a call from its channel, but a late result gives an unbound call the live channel.
- **Fix:** It also reads the stored flag `Inherited`.
- **Tests:** `TestRecoveredFailureOfUnsentCallIsRedrivenOnlyWithForce`, and `testdata/bugs/recovery/redrive-repeats-recovered-backlog-call`.
