# A bulk cancel starts a call that it skips (open)

- **Found by:** the author of 98629d60, from the code.
- **Symptom:** The command prints a charge as `skipped` and exits with 1. It has cancelled the charge's predecessor, so the charge starts and commits.
  With an instance that had no leader during the command, 6 to 12 of 120 ordered calls started.
- **Cause:** The handler that waits for the charge has not ended, or cannot be read. The last pass still cancels the calls whose ordering key or slot the charge needs.
- **Why it is open:** Each choice lets selected work run. A cancel of the charge starts the handler's fallback. A skip of the predecessor lets that commit, and then the charge too.
  A fix needs a way to pause a call, which was not attempted.
- **Test:** `testdata/bugs/remaining/last-pass-starts-awaited-charge` is expected to fail.
