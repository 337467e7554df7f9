# C12: a forwarded `Submit` ran after its timeout

**Found by** the model testers `known` and `history`.

**Symptom.** After a stall of 0.7 s, the handler of a call with a timeout of 300 ms still ran.

**Cause.** The receiver counted the timeout from the commit of the call.

**Fix.** The submitter states the start of the timeout on the receiver's monotonic clock, from a reading that is at most 10 s old. The receiver fixes the deadline on arrival, so the writer's queue counts too.

**Cost.** One to three round trips per target every 10 s, for calls with a timeout. A receiver of 0579392 counts as before.

**Test.** `TestTimeoutIncludesDelayOfForwardedSubmit`.
