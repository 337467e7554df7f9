# A re-drive overtook the call of a compensation's hook at another instance

- **Found by:** the model tester `regressions`.
- **Symptom:** The release that the `OnResult` hook of a submitted compensation had called ran after the new hold.
- **Cause:** The takeover read only the state of the submitted call, and not the compensation index of its instance.
- **Fix:** A new kind of forwarded request reads that index.
- **Cost:** One more request for each such compensation. Format 7.
- **Test:** `TestRedriveWaitsForCallOfResultHookAtAnotherInstance`.
