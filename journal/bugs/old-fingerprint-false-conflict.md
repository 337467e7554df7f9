# A summary that 0579392 stored conflicts after a field is removed

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A resubmission gets `ErrIdempotencyConflict`. It affects calls that 0579392 stored, after `Retention` and the removal of a request
  field. Remove no field until `IdempotencyKeyRetention` has passed since the upgrade.
- **Cause:** The old summary has one hash for all fields.
- **Earlier attempt:** In part. The hash includes the removed field's content, which no longer exists, so no node can tell the same request from another. If the
  type declares a removal, the answer is now `ErrCommitUnknown`, which does not lead a client to a new key. Without that tag, nothing distinguishes
  the case from a real conflict.
- **Review:** The proof holds: two first requests that differ only in the removed field leave unrelated hashes, so the new request matches neither, as with a
  real conflict. The answer is already a refusal, and runs nothing twice.
- **Fix:** Every mismatch with a summary without field hashes is `ErrCommitUnknown`, if the type has fields. New summaries of such types always have
  field hashes, also for an empty list, so that they prove a conflict. One that b445def9 stored for an empty list has none, and gets the refusal.
- **Test:** `TestSummaryWithoutFieldHashesNeverGuesses`, and `testdata/bugs/upgrades/old-fingerprint-false-conflict`, which expects `commit_unknown`.
