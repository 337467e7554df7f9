# HTTP clients reach an own call that 0579392 stored (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Any HTTP client that knows its id can read and cancel a call of the service's own code. It affects calls that 0579392 stored with a
  non-JSON codec and a key that starts with `http:`, until the key expires. Use another prefix before the upgrade.
- **Cause:** A stored call without a fingerprint or client label passes for an HTTP call of format 4.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-own-key-reachable-over-http`, which is expected to fail.
