# terminate denied the effect of a running step

- **Found by:** a model tester.
- **Symptom:** After a transfer in a running or retried `Do`, `terminate`, `calls show` and the page said "finished without an effect".
- **Cause:** The diagnosis listed interrupted steps only for a cancelled run.
- **Fix:** It lists started steps in every state, and omits those with a permanent error. Of a long handler it says at most "no step has left an effect". A cancelled call's error no longer says "before it took effect".
- **Test:** `TestPageNamesStartedStepAfterTermination` and `TestPageNamesStartedWorkAfterPauseRestartAndCancel`.
