# A cancel by filter completed the bookings that it was to cancel

- **Found by:** the model tester `cancels`.
- **Symptom:** Of 2,000 bookings that waited for a child, 819 were done through their fallback, 995 failed, and 186 were cancelled.
- **Cause:** The command cancelled page by page, newest first, and so children before their parents. Several ids were cancelled in the given order, which could also start the successor of an ordered call.
- **Fix:** `cancel_order.go` first selects on all instances. A child waits until each selected ancestor has ended, and so has each call between them that the cancel reaches.
  A detached child waits too, since its parent can await it. It is skipped, with exit code 1, if an ancestor does not end or cannot be read.
  Unbound calls go first on all instances, newest first, and the predecessor of a waiting child waits with it. Listings now have the parent; for a node of 0579392 the command looks each call up.
  Cancelling only the roots was rejected, because detached children would stay open. The status page cancels one call at a time.
- **Cost:** The command holds the selection in memory, and makes a lookup per ancestor before the children, and per unselected ancestor before any cancel. It cancels no child of several calls while the caller of its parent is down.
  Children of different parents that share an ordering key end in the order in which those parents decide, so one can start before its cancel. A parent that is made during the selection may be missing from it.
- **Test:** `TestCancelOfSeveralIDsStartsNoFallback` and `TestCancelByFilterSkipsChildOfUndecidedParent` fail without the fix. `TestCancelByFilterEndsParentsAndDetachedChildren` and `TestCancelPlanKeepsPredecessorOfWaitingChild` cover the new order.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
