# C13: A change between string and []byte delivered other content

- **Found by:** the model tester `connectors`.
- **Symptom:** A waybill number arrived as nine unrelated bytes, or as its base64.
- **Cause:** Both types are a JSON string, and the envelope did not say which was sent.
- **Fix:** The sender marks each `[]byte` with content, and each string that could be base64, among the omitted fields. 0579392 ignores the marks.
  Marking only `[]byte`, as suggested, would have refused every stored one of 0579392. Its payloads have no marks, so the change stays undetectable in
  them.
- **Cost:** The sender visits every string, and a marked payload has 14 more bytes and one more scan at the receiver.
- **Test:** `TestChangeBetweenStringAndBytesIsRefused`.
