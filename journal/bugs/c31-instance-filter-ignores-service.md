# C31: The instance filter overrode the service filter

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** An instance's calls were listed under another service.
- **Cause:** `selectDeployment` replaced the service by the instance's.
- **Fix:** Both apply.
- **Cost:** None.
- **Test:** `TestFilterByInstanceAndAnotherServiceSelectsNothing`.
