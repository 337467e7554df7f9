# A `[]byte` arrived in a `json.RawMessage` as its base64 text

- **Found by:** a model tester.
- **Symptom:** After that change of a field, open calls were done with the wrong content.
- **Cause:** The mark that tells bytes from a string was ignored for every type with an unmarshaler.
- **Fix:** It is refused if that unmarshaler gives other content than the sender's bytes.
- **Tests:** `TestBytesAreRefusedByUnmarshalerThatKeepsTheirBase64`, and `testdata/bugs/payloads/bytes-to-raw-message-keeps-base64`.
