# An application's error with the code `corrupt` took 5 s

- **Found by:** a model tester, with `calls/query-error-corrupt-times-out`.
- **Symptom:** A query whose handler returned `NewError("corrupt", ...)` timed out, and `Update` and `View` returned that error after 5 s.
- **Cause:** The node waited for the stop that follows damage after every error with that code.
- **Fix:** It ignores an application's error. Such an error from `Setup` no longer discards the replica either.
- **Test:** `TestApplicationErrorWithCodeOfDamageReturnsAtOnce`.
