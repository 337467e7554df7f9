# A child's refused re-drive reached the fallback through a wait in a step

- **Found by:** the model tester `last`. [An earlier fix](failed-compensation-selects-fallback.md) was incomplete.
- **Symptom:** The parent called `Method.Wait` for its child within `Do`. The customer was charged and invoiced.
- **Cause:** `noteChildEnd` checked for a refusal only on the handler's goroutine and outside steps.
- **Fix:** A wait that returns `redrive_refused` for a child fails the run on any goroutine, and ends a parked wait of the handler.
- **Cost:** One map entry for each child of an attempt.
- **Limit:** In a step or another goroutine, a wait that returns a status instead of the error does not fail the run. No wait does without the handler's context.
- **Test:** `TestRefusedChildFailsParentWithoutFallback/step` fails without the fix. `testdata/bugs/cancels/step-wait-selects-fallback` is the tester's case.
