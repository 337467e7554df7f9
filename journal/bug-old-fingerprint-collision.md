# Another request matches a summary that 0579392 stored (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A different request gets the result of its key's first call. It affects calls that 0579392 kept past `Retention`, if the requests
  differ only in a nil embedded pointer. Never reuse a key for another request.
- **Cause:** The old fingerprint of a pointer to a zero struct equals that of a nil pointer, and the request is gone.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-fingerprint-collision`, which is expected to fail.
