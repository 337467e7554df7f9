# A loop replayed its last error for every failure

- **Found by:** the model testers `workflows` and `reports`.
- **Symptom:** One `low_balance` among three errors became three, and so did its charge.
- **Cause:** The error step held a count and the latest error.
- **Fix:** It holds a run-length list, in JSON members that 0579392 ignores. A returned error no longer removes earlier ones that an effect followed.
  A `Select` that a replay repeated after an error also failed to decode its own step, which is fixed too.
- **Cost:** Each failure rewrites the list. Beyond 1 MiB the run is suspended until the step succeeds; a permanent error was rejected, since the loop
  would spin on it. Earlier errors that 0579392 overwrote cannot be recovered.
- **Test:** `TestErrorsOfLoopAreReplayedInOrder`, `TestInterruptedSelectCanBeRepeatedInReplay`.
