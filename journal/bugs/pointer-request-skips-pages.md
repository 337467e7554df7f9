# `RunOnAll` omitted rows if the request was a pointer

- **Found by:** a model tester.
- **Symptom:** With `protocodec` and the `nextPage` of the manual, 380 of 700 rows arrived, without an error. The HTTP route had 450.
- **Cause:** All instances shared the one request, whose cursor `nextPage` changed.
- **Fix:** After an instance's first page, `nextPage` gets a copy that is decoded from the encoded request.
- **Cost and limits:** That copy lacks the fields which the codec omits.
- **Tests:** `TestInstancesShareNoRequestThatNextPageChanges`, and `testdata/bugs/calls/pointer-request-skips-pages`.
