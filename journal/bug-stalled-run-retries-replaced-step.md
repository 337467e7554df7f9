# A run that keeps failing retries a step that a fallback has replaced (open)

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** After a fallback, the handler fails 13 times without a new step. The next attempt retries the replaced step, as 0579392 did at once.
  The fallback is a call outside steps, or the handler joins the handled error with that of a later step.
- **Cause:** A deliberate limit. That work can be an alert or an independent step, and the later step can depend on the first.
- **Failed attempt:** 123614cd and ebac9162 kept the error without a limit, so such a compensation never ended. `TestStalledRunRetriesAllCollectedErrors` has that handler.
