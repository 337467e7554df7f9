# A re-drive of collected errors repeats the cleanup and succeeds

- **Found by:** a maintainer, while fixing [the case of a single error](redrive-releases-repeated-hold.md).
- **Symptom:** A handler collects two errors with a completed step between them, and releases its compensated hold outside steps. Its re-drive holds, releases and is done.
- **Cause:** The step in between may be a fallback, so the re-drive replays the first error and retries it only once the handler has returned it. The kernel cannot see the release.
- **Argument:** The records equal those of a handler that pays through a fallback and adds the first error to a later one. A retry of both errors charges that handler twice.
- **Failed attempt:** A prototype of 17 lines refused the takeover of a run with an undone step, a deferred error and a retried one. The test's re-drive then failed with
  `redrive_refused` and released nothing. But so did that of the same handler without its release, which is done otherwise: the two leave the same records.
  Seed 8 of `TestSurvivingEffectsBelongToOnePath` failed with "refused without a deploy". The only way past the refusal was `--force`, which drops the saved steps
  and so repeats the step between the errors. An override for each choice was not built: the implicit one of 71ddb16c [paid twice](repeated-redrive-overrides-refusal.md),
  and an explicit one would still stop each such re-drive of a correct handler. The prototype was not kept.
- **Fix:** The rule of [the re-drive of a prefix](../redrive-prefix.md). The step between the errors stands after the compensated hold, so the re-drive is refused, also for a handler without the release.
