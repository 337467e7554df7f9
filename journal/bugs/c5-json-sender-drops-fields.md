# C5: Three kinds of request type delivered 0 cents

- **Found by:** the model tester `connectors`.
- **Symptom:** Calls with an unexported or nested embedded marshaler, or with one JSON name at two depths, ended done without their amount.
- **Cause:** The check looked at one exported embedded field of the outer struct, and took a hidden field for deliberate shadowing.
- **Fix:** `embedding.go` follows every embedded field with a marshaler. The same mistake dropped the content beside an inherited *unmarshaler*, and
  both of two embedded marshalers that cancel each other; those are refused too. A hidden field with content is refused, also if it has the same Go
  name.
- **Cost:** A value with an embedded marshaler is encoded and decoded once more at the sender. Types that relied on shadowing to omit content now get
  `invalid_payload`.
- **Test:** `TestFieldThatAnEmbeddingDropsIsRefused`.
