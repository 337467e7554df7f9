# An operator of a removed authority got exit code 1

- **Found by:** the model testers `operator` and `tools`. The documents give 5 for credentials that are not an operator's.
- **Cause:** The command checks its own certificate against `--ca` before any request, and that error had no exit code.
- **Fix:** A certificate that no authority in `--ca` has signed gives 5.
- **Test:** `TestOperatorOfAnotherAuthorityIsDenied`, seen failing without the fix.
