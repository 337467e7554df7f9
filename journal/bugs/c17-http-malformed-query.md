# C17: A malformed query string removed the deadline

- **Found by:** the model tester `reports`.
- **Symptom:** `?timeout=500ms;wait=1s` made a call without a deadline.
- **Cause:** `URL.Query` discards malformed pairs and its error.
- **Fix:** `url.ParseQuery`, whose error gives 400. So does a repeated parameter, whose second value was ignored.
- **Cost:** None.
- **Test:** `TestMalformedQueryStringIsRefused`.
