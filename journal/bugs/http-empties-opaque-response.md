# HTTP returned {} for an opaque protobuf message

- **Found by:** the model tester `interfaces`.
- **Symptom:** A done call had the response `{}` instead of 500.
- **Cause:** Responses of other codecs went through plain `json.Marshal`.
- **Fix:** The sender's checks apply, so the call has `response_error`, and a query fails.
- **Cost:** One inspection of each response.
- **Test:** `TestResponseWithoutExportedFieldsIsNotEmptied`.
