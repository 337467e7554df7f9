# A re-drive that its deadline cancelled before its handler started could not be repeated

- **Found by:** the model tester `replays`.
- **Symptom:** A re-drive waited for a slow compensation until its deadline. Neither it nor the failed call could then be re-driven.
- **Cause:** A call has one re-drive, and only a failed call could have one.
- **Fix:** Such a re-drive counts as failed for re-drives, their filter, `FailureRetention` and drains. The next one continues the same steps.
  A cancel by the application stays final, since cancelling the re-drive is the only way to stop a re-driven booking.
- **Cost:** None.
- **Test:** `TestRedriveThatExpiresBeforeItsHandlerCanBeRedriven` fails without the fix.
