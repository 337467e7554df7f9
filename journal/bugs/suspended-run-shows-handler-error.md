# An HTTP client could read a handler's internal error

- **Found by:** a model tester.
- **Symptom:** The message of a suspended call quoted an error without a code, here a URL with its key.
- **Cause:** `callkernelhttp` hid only the messages of `handler_failed` and `panic`.
- **Fix:** It also hides those of the other codes whose message can quote a handler's error or SQL: `suspended`, `attempt_ended`, `statement_denied` and
  `transaction_aborted`.
- **Tests:** `TestKernelErrorThatQuotesHandlerIsHidden`, and `testdata/bugs/http/suspended-run-shows-handler-error`.
