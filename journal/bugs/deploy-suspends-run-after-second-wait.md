# An unchanged handler was suspended at its second wait after a deploy

- **Found by:** the model tester `replays`.
- **Symptom:** A step on the path of a retried error was suspected of a rename.
- **Cause:** The end of the first wait replaced the executable in its step, which was the only proof that the old one had left that path.
- **Fix:** A `Select` or `Sleep` keeps the executable that first saved it.
- **Cost:** One read for each save of such a step.
- **Test:** `TestWaitThatEndsAfterDeployKeepsErrorPathBehind`.
