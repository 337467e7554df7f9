# A slow query never left its initial concurrency limit

- **Found by:** the model tester `operator`. It is a regression of 5b6954ca.
- **Symptom:** A new leader got 75 queries a second, with a handler of 750 ms and a timeout of 1 s. 8 of 1,200 succeeded.
- **Cause:** `queryAdmission` starts with 8 handlers, and only a response raises that. It admitted the oldest waiter, which by then had too little time left to produce one.
- **Fix:** After an interrupted handler, it admits the newest waiter until [the next response](cancelled-query-starves-waiters.md). 1,117 of 1,200 succeeded in one run.
- **Not chosen:** Letting the first response replace the estimate would admit 64 large responses after one small one.
- **Tests:** `TestNewestQueryIsAdmittedFromAnInterruptionUntilTheNextResponse`, which fails if the order is never reversed, and `testdata/bugs/calls/slow-query-never-leaves-initial-limit`.
- **Cost:** Under a lasting overload, the oldest queries are the ones that time out. Those that arrive in the first two seconds can still fail, which they did not at 0579392.

## The same symptom after slow start

- **Cause:** [Slow start](large-queries-after-small-exhaust-memory.md) admitted a waiter after a quarter of its timeout, which was exactly the 250 ms that the handler did not need. These late queries timed out, and filled the slots that newer ones needed. 16 and 191 of 1,200 succeeded.
- **Fix:** The delay is at most a quarter of the timeout less the handler's last duration. 1,104 to 1,106 succeeded in four runs.
- **Test:** `TestBurstDelayLeavesTheHandlerItsDuration`, and the script, which CI runs. It was missed because CI did not select that script.
