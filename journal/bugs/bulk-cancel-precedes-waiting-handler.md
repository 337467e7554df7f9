# A cancel of several ids ignored their order, and started fallbacks

- **Found by:** the model tester `sagas`. It was a regression of [the order of parents and children](bulk-cancel-books-through-fallback.md).
- **Symptom:** Handlers waited for calls that were no children. The operator listed them first, but their calls were cancelled first, and 209 of 600 sent an invoice.
- **Cause:** The command sorted all calls from the newest to the oldest.
- **Fix:** Ids keep their order, except that children wait for their ancestors, and the unbound calls of an ordering key go first. A request holds only consecutive ids of one method, whose [running calls go last](cancel-by-ids-starts-waiting-calls.md).
- **Cost:** Up to one request per id.
- **Limit:** A filter needed [a link from the call to its handler](filter-cancel-precedes-waiting-handler.md).
- **Test:** `TestCancelPlanKeepsOrderOfIDs`, and `testdata/bugs/cancels/bulk-cancel-precedes-waiting-handler`.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
