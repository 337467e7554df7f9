# `Predates` ran both paths after a rollback

- **Found by:** the model tester `workflows`.
- **Symptom:** The run saved the answer false, was charged in full under the old release, and then in parts under the new one.
- **Cause:** Another run had reached the old step name, so the saved charge did not stop the new one.
- **Fix:** The rule of journal/bugs/b11-deploy-repeats-saved-step.md suspends the run. The answer stays, since it must be the same in every attempt.
  Suspending the old release at an unvisited answer was rejected: it would also suspend every run when a `Predates` is removed as documented.
- **Cost:** Such a run needs the old release, or a declaration, to finish.
- **Test:** `TestPredatesAfterRollbackRunsOnlyOnePath`.
