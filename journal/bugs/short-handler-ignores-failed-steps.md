# A short handler re-drove a long run from its start

- **Found by:** a model tester.
- **Symptom:** A long handler charged and failed. After a deploy of a short handler, the re-drive charged again.
- **Cause:** Only a long handler looked up the failed run.
- **Fix:** A short handler waits for the hooks of a stored long run, and is refused if an effect stands. A refusal, unlike a suspension, leaves both a rollback and `--force` open. A failed run that has expired still looks like one of a short handler.
- **Test:** `TestShortHandlerRedrivesLongRunOnlyIfNoEffectStands`.
