# A summary that 0579392 stored conflicts after a field is removed (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A resubmission gets `ErrIdempotencyConflict`. It affects calls that 0579392 stored, after `Retention` and the removal of a request
  field. Remove no field until `IdempotencyKeyRetention` has passed since the upgrade.
- **Cause:** The old summary has one hash for all fields.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-fingerprint-false-conflict`, which is expected to fail.
