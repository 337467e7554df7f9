# HTTP refused a response with a large integer in a oneof

- **Found by:** the model tester `regressions`, in the fixes of this release.
- **Symptom:** `response_error` for an `int64` beyond 2^53.
- **Cause:** The check of responses applied the rule for values that Go decodes into an interface.
- **Fix:** It does not apply to output.
- **Cost:** None.
- **Test:** `TestOutputKeepsALargeIntegerInAnInterface`.
