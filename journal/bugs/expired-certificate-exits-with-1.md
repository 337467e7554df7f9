# An expired operator certificate gave the exit code 1

- **Found by:** a model tester.
- **Symptom:** The manual has 5 for credentials.
- **Cause:** Only an unknown authority was mapped to that code.
- **Fix:** Every certificate that fails its verification is.
- **Tests:** `TestExpiredCertificateIsDenied`, and `testdata/bugs/cli/expired-certificate-exits-with-1`.
