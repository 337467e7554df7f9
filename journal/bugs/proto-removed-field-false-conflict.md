# A removed protobuf field caused a false conflict

**Found by** the model tester `clients`.

**Symptom.** A resubmission got `idempotency_conflict` once a deploy had removed a field that the first request set.

**Cause.** Decoding kept that field as an unknown one.

**Fix.** The comparison is repeated without the first request's unknown fields.

**Cost.** None.

**Test.** `TestResubmissionIgnoresRemovedField`.
