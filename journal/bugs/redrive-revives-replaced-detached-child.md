# A detached child of a failed run became re-drivable

- **Found by:** the model tester `records`.
- **Symptom:** A repeated re-drive by filter paid for a truck whose hold had been released.
- **Cause:** The re-drive adopted the failed child, and did not link it to a replacement with another shard or method. It then had a done parent.
- **Fix:** Each replacement is linked. A child that the re-drive never reaches keeps a failed parent.
- **Cost:** A re-drive reads its steps once more when it ends.
- **Test:** `TestDetachedChildOfFailedRunDoesNotBecomeRedrivable` fails without the fix.
