# C4: HTTP answered 400 to a request that was charged

- **Found by:** the model tester `connectors`.
- **Symptom:** In a rolling deploy that renames a response field, 9 of 30 charged orders got 400 without a call id.
- **Cause:** An error's code alone chose the status, and a response that does not decode has the code of an invalid body.
- **Fix:** An error that follows the call's id is a `callReadError`: 503 with that id, whatever its code, except `expired`. A response that JSON
  cannot represent (part of C24) would make that 503 permanent, so the done call is returned with `response_error`. A done call without `response` was
  rejected for the temporary case, since existing clients would read a zero.
- **Cost:** Two more optional members in answers.
- **Test:** `TestUndecodableResponseDoesNotBlameTheRequest`, `TestDoneCallIsReturnedWithoutAResponseThatJSONLacks`.
