# A repeated webhook was a conflict after its type had gained a field

- **Found by:** a model tester.
- **Symptom:** The same bytes got 422 at the upgraded node.
- **Cause:** A completion kept only a sum of the encoded value, which has every field of the type.
- **Fix:** From format 9 on, the first 8 bytes of that digest are the fingerprint of the value, which ignores zero fields and follows declared renames. A
  repetition matches either that or the next 8 bytes of the sum, so the digests of 6209476b and the 16 bytes in the key of an ended run need no other layout.
- **Tests:** `TestWebhookIsRepeatedAfterItsTypeHasGainedField`, and `testdata/bugs/http/deploy-makes-repeated-webhook-conflict`.
