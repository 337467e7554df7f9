# A cancel by ids starts the fallback of a handler whose id came first (open)

- **Found by:** the model tester `windows`. It is a regression of c301b379, which stays because [its bug](bug-cancel-by-ids-starts-waiting-calls.md) has the more ordinary trigger.
- **Symptom:** 20 of 20 handlers that waited for an unstarted call of their own method committed their fallback.
- **Cause:** `listMethodBatches` moves every unbound call ahead of the running ones, and no record links such a call to its waiter.
- **Fix:** Not attempted. A delayed call could keep its index, since it takes no slot. That would not cover a call in the backlog.
- **Test:** `testdata/bugs/windows/cancel-by-ids-precedes-handler-of-same-method`, which is expected to fail.
