# A cancel by filter failed a call that had called `DisableCancel`

- **Found by:** the model tester `cancels`.
- **Symptom:** The child had the routing key of its parent, was cancelled, and the parent returned its error.
- **Cause:** Each matching child was cancelled whatever its parent decided.
- **Fix:** That of [the cancel that booked through a fallback](bulk-cancel-books-through-fallback.md).
- **Cost:** The command waits for half of `--timeout`, and then exits with 1.
- **Test:** `TestCancelByFilterSkipsChildOfUndecidedParent` fails without the fix.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
