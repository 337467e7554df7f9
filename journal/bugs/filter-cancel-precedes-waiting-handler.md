# A cancel by filter started the fallback of a waiting handler

- **Found by:** the model tester `sagas`. It was the remainder of [the order of ids](bulk-cancel-precedes-waiting-handler.md).
- **Symptom:** One filter selected 600 bookings and the charges that they awaited with `SubmitAndWait`. The command exited with 0, and 83 bookings sent an invoice. a2f3810d fails too.
- **Cause:** The command delayed only children. No record linked any other call to the handler that waits for it.
- **Rejected:** Using only the waits in the callee's memory. `SubmitAndWait` begins its wait after the submission has returned, and a failover ends every wait.
- **Fix:** A call that a long handler makes with `Submit` or in `Update` stores that handler's call as its submitter. `cancelPlan` treats it as a detached child of that call, or of its re-drive.
  - The call still goes first if the end of its submitter would start it: if both have one ordering key, or if it needs a slot of the same method and the submitter does not wait for it now.
  - While a call is held back, so are the running calls of its method, whose slots it would take.
- **Cost:** One call id in such a call and in its forwarded request. The command looks each unselected submitter up. It skips a submitted call, with exit code 1,
  if the selected submitter does not end or a submitter cannot be read, even if that does not wait for it.
- **Limit:** The link needs format 7. A handler that waits for a call that another has made is not linked to it; that [is open](bulk-cancel-precedes-unlinked-waiter.md).
- **Test:** `TestCancelOfHandlerAndSubmittedCallStartsNoWork`, `TestCancelPlanOrdersSubmittedCalls` and `testdata/bugs/cancels/filter-cancel-precedes-waiting-handler` fail without the fix.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
