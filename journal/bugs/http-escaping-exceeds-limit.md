# A body of half the limit gets 413 if it contains XML

- **Found by:** the model tester `clients`.
- **Symptom:** 413 for a body of 2.08 MB under a limit of 4 MiB.
- **Cause:** `json.Marshal` writes `<`, `>` and `&` as six bytes each.
- **Fix:** `JSONCodec` no longer escapes them. That changes the digest of such a request, which had deterred a fix. But after a mismatch both releases
  compare the values, and fingerprints still hash the escaped text. The comparison escapes both payloads, for a `json.RawMessage`.
- **Cost:** A repetition across the upgrade takes a second round trip if it has one of these characters.
- **Test:** `TestMarkupCountsWithItsOwnLength`, `TestRequestMatchesThePayloadThatAnEarlierReleaseEscaped`, and
  `testdata/bugs/payloads/http-escaping-exceeds-limit`.
