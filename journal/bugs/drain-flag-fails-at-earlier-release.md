# `drain --abandon-deferred-hooks` failed at a node of 0579392

- **Found by:** the model tester `deadlines`, from the code.
- **Cause:** That release refuses the unknown field of the request.
- **Fix:** The command repeats the request without it, as it does for `--abandon-keys`. That release defers no hook.
- **Test:** `TestDrainOmitsFieldsThatAnEarlierReleaseRefuses`, with a fake of that release, seen failing without the fix.
