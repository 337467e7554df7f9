# A re-drive abandoned a fallback that was still open

- **Found by:** the model tester `replays`.
- **Symptom:** The fallback had charged when its wait timed out, and the re-drive charged through the first choice.
- **Cause:** Only a child whose error `Child.Wait` had returned counted as partly completed.
- **Fix:** The failing commit reads the state of each later child. Deciding at the takeover was rejected, since the returned error of a `Do` is
  already removed by then.
- **Cost:** A re-drive does not retry an error while a later alert keeps timing out, unless that step is declared.
- **Test:** `TestMinimalProgramsKeepOnePath/open_fallback`.
