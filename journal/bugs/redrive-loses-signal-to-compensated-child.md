# A re-drive lost the signal to a compensated child

- **Found by:** reading the limits of [an earlier fix](redrive-loses-signal-to-child.md). A model tester reproduced it.
- **Symptom:** A re-drive stayed open without an error. It had called a compensated child again, which waited for a signal that a saved `Do` had sent.
- **Cause:** The new call lacked the signals of the earlier one, and the saved step does not run again.
- **Rejected:** Sending all signals of the earlier call would duplicate those that the handler sends outside steps, and reuse a person's approval.
  Sending them with the call would overtake the steps before the `Do`.
- **Fix:** A signal that a `Do` sends to a child of its run is saved as a step, in the signal's transaction. If that child is compensated, the replay of the `Do` sends it to the new one.
- **Cost:** One row for each such signal, and a kind of step in format 7.
- **Limit:** A signal that was sent before format 7, or with a context that is not the handler's, has no such step.
- **Test:** `TestCompensatedChildReceivesEachSignalOnceInEachRedrive/replayed_steps` fails without the fix.
