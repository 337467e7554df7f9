# `status` exited with 0 until a certificate expired

- **Found by:** a model tester.
- **Symptom:** The expiry then stopped the whole service. A replacement that a node could not use appeared only in its log.
- **Cause:** No problem was derived from a node's credentials.
- **Fix:** Both are a problem of the node. The warning begins in the last tenth of the validity, and at most 14 days before its end.
- **Cost and limits:** The manual rollout waits for the exit code 0, so it now needs the renewal first.
- **Tests:** `TestExpiringCertificateAndUnusableFilesAreProblems`.
