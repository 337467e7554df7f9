# A wait ignored a context timeout of more than 5 s

- **Found by:** the model tester `workflows`.
- **Symptom:** The run waited for ever.
- **Cause:** The attempt was ended for eviction, and its context with it.
- **Fix:** A wait whose context has a deadline keeps its goroutine. One with only a cancel function does so within the limit on waiting goroutines.
  Waking the run at the deadline was rejected: the new attempt starts a relative timeout again.
- **Cost:** One goroutine for each such wait, beyond the limit of 4,096. `After` has no such cost.
- **Test:** `TestWaitEndsAtDeadlineOfItsContextDespiteEviction`.
