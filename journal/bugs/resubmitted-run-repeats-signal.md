# A resubmitted run sent its signal again

- **Found by:** reading the limits of [an earlier fix](resubmitted-run-repeats-call-and-wait.md). A model tester reproduced it.
- **Symptom:** A call received a signal twice after `resolve --state pending` of a lost run, which had signalled a call of another instance with a generated key.
- **Cause:** Signals have no state in doubt, and the step that generated the key was lost.
- **Rejected:** Refusing each new key of a resubmitted run would also stop those with derived keys. Dropping a signal with an equal payload could lose a second installment.
- **Fix:** `Signal.Submit` names the run, and the instance that made the call remembers that like an idempotency key. A resubmitted run gets `ErrInDoubt` for a new key
  if an earlier run has sent that kind of signal to that call, unless it has first repeated a known key. The error names both ways forward.
- **Cost:** One more key for each run, call and signal name, and a field in the forwarded request. Each `Submit` of a resubmitted run makes one more pass through the writer.
- **Limit:** The record expires with `IdempotencyKeyRetention`. It is missing for `OnAbort`, an unrelated context, or a signal that a 0579392 node has sent or stored.
- **Test:** `TestResubmittedRunRepeatsNoSignalUnderAnotherKey/generated_keys` fails without the check. The script covers the forwarding.
