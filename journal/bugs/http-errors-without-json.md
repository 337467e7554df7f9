# Some HTTP errors were plain text, and the body null closed the connection

- **Found by:** the model tester `clients`.
- **Symptom:** 403, 404 and 405 came as text, and `null` for a pointer type panicked in `getRoutingKey`.
- **Cause:** The default error handlers of `net/http`, and a nil request.
- **Fix:** They are JSON, and `null` for a struct or a pointer gets 400.
- **Cost:** None.
- **Test:** `TestEveryErrorIsJSON`.
