# A step is retried after a fallback that the run cannot see (open)

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** The last step fails, the handler pays outside a step, by a row or an outside request, and returns another error. The next attempt retries the step.
- **Cause:** The kernel sees the same of a handler that logs the failure and returns a constant error.
- **Failed attempt:** ebac9162 counted each `Update` and `Run.IdempotencyKey` as a fallback. That [blocked refunds](bug-logged-key-blocks-refund.md) and is undone.
