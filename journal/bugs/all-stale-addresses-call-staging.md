# A new caller whose DNS answer was entirely stale called staging

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Calls of production took effect in a deployment with the same DNS name and certificate authority.
- **Cause:** Staging's greeting showed that it listed the caller at another address, but one difference was accepted unless a better deployment answered.
- **Fix:** A listed node refuses such a deployment, unless it already has a confirmed link to it (`checkDigests`).
- **Cost:** A node whose address has changed looks the same. Its calls to a service from DNS wait until that has the new directory.
- **Remains:** `identical-staging-gets-calls.md`.
- **Test:** `TestDeploymentThatListsCallerElsewhereGetsNoStream`.
