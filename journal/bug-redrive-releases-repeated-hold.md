# A re-drive that replays a returned error repeats its cleanup and succeeds (open)

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** After an error, a handler releases a compensated hold itself, without a step or a call, and then runs a step. Its re-drive holds, releases and is done.
  Any other deferred retry, such as that of collected errors, also repeats such code.
- **Cause:** Since 123614cd, the re-drive replays the error to [check its branch](bug-collected-error-hides-changed-branch.md). The kernel cannot see the release.
- **Attempt:** The check is [omitted where a cleanup is likely or visible](bug-redrive-repeats-cleanup-then-succeeds.md). Omitting it here would restore that double charge.
