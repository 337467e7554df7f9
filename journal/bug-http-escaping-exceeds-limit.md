# A body of half the limit gets 413 if it contains XML (open)

- **Found by:** the model tester `clients`.
- **Symptom:** 413 for a body of 2.08 MB under a limit of 4 MiB.
- **Cause:** `json.Marshal` writes `<`, `>` and `&` as six bytes each.
- **Fix:** Not attempted. Other bytes for the same request change the digests that stored idempotency keys compare.
- **Test:** `testdata/bugs/clients/http-escaping-exceeds-limit`, which is expected to fail.
