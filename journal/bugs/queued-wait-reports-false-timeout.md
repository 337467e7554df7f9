# A wait reported a timeout although its result had arrived

- **Found by:** a model tester, with `control/queued-wait-reports-false-timeout`.
- **Symptom:** A child was done after 0.2 s, but its parent was paused beyond the 6 s of the context of its wait. The wait returned that timeout, and the fallback charged too.
- **Cause:** A wait returned the error of its context whenever that had ended while the attempt was parked. An attempt also stays parked after its event: in a pause, or without a slot or a permit.
- **Fix:** After the end of its context, each wait asks the writer once more, and returns a child, signal, callback or end of a sleep that is there (`engine/wait_timeouts.go`). The suggested fix, to ask whether the wait was still pending, would miss a second wait with the same context, and a signal, which needs a further operation.
- **Cost:** One operation of the writer for each wait that times out. A result that arrives after the timeout, while the attempt is still parked, now wins, as it does after a failover.
- **Test:** `TestWaitReturnsEventThatArrivedDuringPause`.
