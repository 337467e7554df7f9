# C10: the only cancel of a call reported that it had not stopped it

**Found by** the model testers `known` and `history`.

**Symptom.** After a lost response, `Node.Cancel` returned request 2, without `Stopped`.

**Cause.** Each attempt committed a new request.

**Fix.** All attempts have one token. It is stored if the request is the call's first, which alone can stop it, and a repetition returns that request. Storing every token would let a record grow without a bound.

**Cost.** One token per cancelled call, as before. A leader of 0579392 ignores it.

**Test.** `TestRepeatedAttemptOfCancelReportsThatItStoppedTheCall`.
