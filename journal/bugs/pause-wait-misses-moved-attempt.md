# `pause --wait` missed the attempts of a previous leader

- **Found by:** a model tester, with `control/pause-wait-misses-moved-attempt`.
- **Symptom:** The instance moved while its paused handlers were in a request. The command exited with 0, although those still worked on the healthy former leader.
- **Cause:** A pause counted only the attempts of the current engine.
- **Fix:** A previous leader that may still run an attempt counts as one, by the evidence that `OnAbort` uses.
- **Cost:** Reports name no method, so an attempt of any method counts. After the loss of a node, the wait can take a minute.
- **Test:** `TestPauseCountsAttemptOfPreviousLeader`.
