# C8: another request got the result of a key's first call

**Found by** the model tester `known`.

**Symptom.** After `Retention`, requests that differed only in zero values matched.

**Cause.** The fingerprint skips zero fields. That hid whether an embedded pointer was nil, and the members of a request of interface type.

**Fix.** A request of interface type, or with an embedded pointer to a zero struct, has no fingerprint, so its call stays whole.

**Cost.** Such calls keep their request for `IdempotencyKeyRetention`. One that 0579392 has summarized can collide until its key expires.

**Test.** `TestRequestsThatDifferInZeroValuesConflictAfterRetention`.
