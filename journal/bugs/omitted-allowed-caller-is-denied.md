# A brief omission from the directory failed the call of an allowed service for good

- **Found by:** a model tester.
- **Symptom:** The call ended with `service "" may not call`.
- **Cause:** The open session of an unlisted peer still delivered calls, and `WithAllowedCallers` was compared with an empty service name.
- **Fix:** That [session is closed](removed-service-keeps-calling.md), so the call waits as it does without a connection.
- **Tests:** `TestOpenConnectionOfUnlistedServiceCarriesNoCallOrQuery`, and `testdata/bugs/access/omitted-allowed-caller-is-denied`.
