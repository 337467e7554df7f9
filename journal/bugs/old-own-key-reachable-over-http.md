# HTTP clients reach an own call that 0579392 stored

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Any HTTP client that knows its id can read and cancel a call of the service's own code. It affects calls that 0579392 stored with a
  non-JSON codec and a key that starts with `http:`, until the key expires. Use another prefix before the upgrade.
- **Cause:** A stored call without a fingerprint or client label passes for an HTTP call of format 4.
- **Earlier attempt:** In part. A request with a schema, as `protocodec` writes it, comes from a release that labels its HTTP calls, so such a call is now the
  service's own. That needs an upgraded leader, and a request that is small enough to be stored inside its record. With a codec without a schema, the
  record equals that of an HTTP call of format 4. Hiding those would answer 404 to a client whose call stands, and lead it to a new key.
- **Review:** The two records are equal, so no rule answers both rightly. Refusing both would close the access, and take their calls from the HTTP clients of
  format 4. It was not chosen, since the access needs the call's id and a key prefix that the service chose itself.
- **Fix:** Only the client `default`, which may use the service's own calls anyway, can use the id of such a call. A named client still gets its call by
  resubmitting the key, so nothing runs twice.
- **Test:** `TestKeyWithoutClientTakesEffectOnce`, `TestUnlabelledCallWithASchemaBelongsToNoClient`, and `testdata/bugs/upgrades/old-own-key-reachable-over-http`.
