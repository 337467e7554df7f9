# Handlers exceeded their rate limit after waiting for a call

- **Found by:** a model tester, with `control/rate-limit-ignores-call-wait`.
- **Symptom:** 60 handlers waited with `SubmitAndWait` during an outage, and then made their requests within one second, under a limit of 10.
- **Cause:** Only a wait that parks the attempt took a permit afterwards.
- **Fix:** Each wait of a handler for another call, outside steps, now ends with a valid permit. It keeps the current one if that has not expired.
- **Cost:** Such a handler takes a further permit, as one that waits for a child does.
- **Test:** `TestHandlerTakesPermitAfterWaitForCall`.
