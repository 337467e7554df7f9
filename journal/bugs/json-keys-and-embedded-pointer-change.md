# A map key and an embedded pointer arrived changed

- **Found by:** the model tester `clients`. 0579392 has both.
- **Symptom:** `{monday: 500, tuesday: 700}` arrived as `{"": 700}`. An embedded pointer to an empty struct arrived as nil.
- **Cause:** `encoding/json` skips `MarshalText` for a key of kind string, but calls `UnmarshalText`. It writes nothing for an embedded pointer whose fields are all omitted.
- **Fix:** The sender refuses both. A key passes if it arrives unchanged, or as the same value would outside a map, so an unmarshaler may still normalize.
- **Cost:** Each key of such a type, and each struct with such a pointer, is encoded and decoded once more.
- **Test:** `TestMapKeyWhoseMarshalerIsSkippedIsRefused` and `TestEmbeddedPointerThatWouldArriveAsNilIsRefused`, seen failing without the fix, and `testdata/bugs/payloads/json-keys-and-embedded-pointer-change`.
