# A request with over 256 field paths conflicts after a field is removed

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A resubmission gets `ErrIdempotencyConflict`. It happens after `Retention` if a field is removed from a request type with over 256
  field paths. Keep the field until the keys that used it have expired.
- **Cause:** Such a call stores no hashes per field, but still becomes a summary.
- **Fix:** Such a call stores no fingerprint, and so stays whole. It sends its fingerprint only after a conflict, since the first call can be an older
  summary. The same holds for a struct inside a wrapper with its own marshaler, where an added field caused a false conflict (a lead of the model
  tester `clients`).
- **Cost:** These requests are stored until their keys expire.
- **Test:** `TestWideRequestMatchesAfterRetentionAndAChangeOfItsType`, `TestWrappedRequestMatchesAfterRetentionAndAnAddedField`, and
  `testdata/bugs/payloads/wide-type-false-conflict`.
