# A resent run made a second callback token

- **Found by:** a model tester, by reading.
- **Symptom:** After a recovery, `resolve --state pending` started a run with a new token. Its `Do` kept the idempotency key, so the provider went on using the closed token.
- **Cause:** Only the children of an abandoned run refused that resolution.
- **Fix:** A token of the abandoned run refuses it too.
- **Limit:** A token of the lost commits is in no database. A token that a new run could derive again needs a secret outside the lost disks, which [the design](../callbacks.md) rejected. That was not tried.
- **Test:** `TestCallWhoseAbandonedRunHasCallbackTokenIsNotSentAgain`.
