# A re-drive of a run of 79e4adc took both branches

- **Found by:** the model tester `operator`.
- **Symptom:** A failed child was repeated although its fallback had charged.
- **Cause:** Steps of that format have no time, so no effect seemed to follow the failure.
- **Fix:** A child step without a time takes that of its call. Where the order stays unknown, the failure is replayed, which repeats no effect.
- **Cost:** None.
- **Test:** `TestStepReuseOfEarlierFormatKeepsFailureThatEffectMayHaveFollowed`, `TestStepReuseOfEarlierFormatRepeatsFailureThatOnlyEarlierChildPrecedes`.
