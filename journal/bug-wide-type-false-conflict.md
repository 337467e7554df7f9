# A request with over 256 field paths conflicts after a field is removed (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A resubmission gets `ErrIdempotencyConflict`. It happens after `Retention` if a field is removed from a request type with over 256
  field paths. Keep the field until the keys that used it have expired.
- **Cause:** Such a call stores no hashes per field, but still becomes a summary.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/wide-type-false-conflict`, which is expected to fail.
