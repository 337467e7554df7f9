# C29: A node's own page denied calls that exist

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** Without a majority it showed "None." and "no instance made call".
- **Cause:** It asked only the instances that the node runs, which were none, and took that for a complete answer.
- **Fix:** The service's other instances take part as unavailable ones.
- **Cost:** A node's admin API answers `unreachable` instead of `unknown_call` unless it runs every instance of its service.
- **Test:** `TestOwnPageOfANodeNamesTheRecordsThatItLacks`, with listed nodes and with DNS.
