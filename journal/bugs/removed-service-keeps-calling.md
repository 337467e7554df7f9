# A service that had left the directory kept calling and querying

- **Found by:** a model tester.
- **Symptom:** On its open connections, new calls still committed after 20 s, and queries returned rows.
- **Cause:** Only a new connection was compared with the directory.
- **Fix:** An instance closes the sessions of unlisted peers before its first batch with a new directory, and each query is compared with the current one.
- **Tests:** `TestOpenConnectionOfUnlistedServiceCarriesNoCallOrQuery`, and `testdata/bugs/access/removed-service-keeps-calling`.
