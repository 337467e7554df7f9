# C9: a resubmission got a conflict after the removal of a field

**Found by** the model tester `known`.

**Symptom.** After `Retention`, the same request from a release without one of its fields got `idempotency_conflict`.

**Cause.** The part of a removed field cannot be subtracted from a fingerprint.

**Fix.** A keyed JSON call also stores one hash per path of field names, at any depth. After a conflict with a summary, the submitter compares the paths that its type still has. If a set field is gone,
another is new and no removal is declared, the answer is `commit_unknown`, as before `Retention`.

**Rejected.** Keeping the request would make a summary as large as its payload.

**Cost.** 8 bytes per keyed call, 12 per set field and 4 per zero field, in format 7, and a second pass over the request. Earlier calls, and types with over 256 paths, keep the false conflict.

**Test.** `TestResubmissionAfterRetentionIgnoresRemovedFields`.
