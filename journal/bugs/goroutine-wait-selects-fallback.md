# A child's refused re-drive reached the fallback through a wait in a goroutine

- **Found by:** the model tester `last`.
- **Symptom:** The parent called `Method.Wait` for its child in a goroutine. The customer was charged and invoiced.
- **Cause, fix, cost and limit:** Those of [a wait in a step](step-wait-selects-fallback.md).
- **Test:** Both `goroutine` cases of `TestRefusedChildFailsParentWithoutFallback` fail without the fix. `testdata/bugs/cancels/goroutine-wait-selects-fallback` is the tester's case.
