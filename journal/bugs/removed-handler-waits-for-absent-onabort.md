# A run waited for an `OnAbort` hook that never existed

- **Found by:** a model tester, with `control/removed-handler-waits-for-absent-onabort`.
- **Symptom:** A deploy removed a long handler without hooks. Its cancelled run was never closed, so `status` and `purge` exited with 6.
- **Cause:** Every run without a handler was assumed to need the hook, since a run of an early format does not store whether it has one.
- **Fix:** A run whose latest attempt began under format 9 has stored that, and is closed.
- **Not changed:** A run whose latest attempt is older still waits for a release that registers the handler or the hook.
- **Test:** `TestCancelClosesRunOfRemovedHandlerWithoutAbortHook`.
