# The error of a second wait replaced the result of the first

- **Found by:** the model tester `embedding`.
- **Symptom:** A replay got a timeout from a `Child.Wait` that had returned a receipt, and ran the fallback.
- **Cause:** A second wait with an expired context failed, and its saved error was replayed at the first.
- **Fix:** A wait for a child whose result the attempt already has ignores the end of its context.
- **Cost:** None. Errors that are already saved are replayed as before.
- **Test:** `TestSecondWaitForChildIgnoresEndedContext` fails without the fix.
