# A bulk cancel started the fallback of a handler on a stopped instance

- **Found by:** a model tester, with `cancels/bulk-cancel-reaches-handler-of-stopped-instance`.
- **Symptom:** The instance that was both caller and callee of a waiting run was down during `cancel --method '*'`. The awaited call was cancelled, and the restarted handler committed its fallback.
- **Cause:** The command looked for runs of an unlisted caller only at the callees that had answered, and ignored the errors of the others.
- **Fix:** Without `--force` it refuses while an instance does not answer whose service has made a selected call and has methods that the filter can match.
- **Test:** `TestCancelByFilterSparesCallWhileInstanceOfItsServiceCannotBeListed`.
