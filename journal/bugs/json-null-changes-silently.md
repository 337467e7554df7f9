# The JSON codec turned null into 0, or into an absent field

- **Found by:** the model tester `clients`.
- **Symptom:** After a change from `*int` to `int`, "no limit" arrived as 0. A pointer to a nil pointer arrived as nil.
- **Cause:** `encoding/json` accepts null for every type.
- **Fix:** The receiver refuses null for a type that cannot be nil and has no unmarshaler. The sender refuses a pointer whose target is encoded as
  null.
- **Cost:** One more scan of a payload that contains "null", and one more encoding of a pointer to a marshaler.
- **Test:** `TestNullIsNeverDecodedAsAnotherValue`.
