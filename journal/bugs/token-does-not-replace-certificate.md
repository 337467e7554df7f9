# `CALLKERNEL_TOKEN` did not replace the certificate

- **Found by:** a model tester.
- **Symptom:** With TLS, a token and `--ca`, every command exited with 2.
- **Cause:** The only credentials that the command could load included a certificate.
- **Fix:** With a token and without `--cert`, it loads only the authorities.
- **Tests:** `TestTokenReplacesCertificate`, and `testdata/bugs/cli/token-does-not-replace-certificate`.
