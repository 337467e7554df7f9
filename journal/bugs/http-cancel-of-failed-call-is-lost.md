# An HTTP cancel of a failed call was not recorded

- **Found by:** the model tester `cancels`.
- **Symptom:** The client got 200, and a later re-drive without `--force` charged and booked.
- **Cause:** `serveCancel` skipped the request for a final call, and for one with `CancelRequested`, which a deadline sets too. Only a cancel of the application refuses a re-drive.
- **Fix:** It skips only a done call, as the admin API does. The freight example had the same mistake for a failed booking; that change has no test.
  `Node.Cancel` and its forwarding have no such condition.
- **Cost:** A repeated request commits again.
- **Test:** `TestCancelOfFailedCallPreventsItsRedrive` fails without the fix.
