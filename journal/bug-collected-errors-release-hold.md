# A re-drive of collected errors repeats the cleanup and succeeds (open)

- **Found by:** a maintainer, while fixing [the case of a single error](bug-redrive-releases-repeated-hold.md).
- **Symptom:** A handler collects two errors with a completed step between them, and releases its compensated hold outside steps. Its re-drive holds, releases and is done.
- **Cause:** The step in between may be a fallback, so the re-drive replays the first error and retries it only once the handler has returned it. The kernel cannot see the release.
- **Argument:** The records equal those of a handler that pays through a fallback and adds the first error to a later one. A retry of both errors charges that handler twice.
- **Not attempted:** A refusal. It would also stop each re-drive after a compensated hold and such a fallback, and needs an override for either choice.
- **Test:** `testdata/bugs/remaining/collected-errors-release-hold`.
