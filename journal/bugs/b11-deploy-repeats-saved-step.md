# A deploy repeated a saved step

- **Found by:** the model tester `known`.
- **Symptom:** A rename in one branch, or one with another type or method and position, charged twice.
- **Cause:** A new step ran unless it resembled a saved one, and a name that any run had reached counted as still present.
- **Fix:** Another executable runs no new `Do` or child while a saved one is neither replayed nor declared. The resemblance of effects and the known
  names of journal/safe-deploys.md are gone. One exception keeps unchanged handlers running: a step between an error and its return, once the same
  executable has retried that error and saved a further step that the attempt has replayed. A deploy that both renames such a step and moves it behind
  that further step is not noticed.
- **Cost:** Undeclared insertions and removals that continued before are suspended. So is an unchanged handler after a deploy, if it is within a loop
  over a map or omits a saved step. docs/deploys.md has the declarations.
- **Test:** `TestReplacedStepAtLaterPositionSuspendsRun`, `TestFreshRunDoesNotReleaseSuspendedRun`.

`go test ./internal/testing/paths -programs 200 -v` interrupts 200 generated handlers at 3,331 points, and re-drives them. Every trial was done after a crash,
and after a rename, its rollback and its declaration. After a deploy of the unchanged handler, 289 were suspended. None was refused. The test fails at 0579392.

The generator has since gained steps whose result changes in a re-drive. At 00827845, `-programs 40` has 870 points. Of their trials, 183 were suspended after a crash alone,
262 after a deploy of the unchanged handler, and 229 after the rename. None was refused. Copied to 0579392, that test fails at seed 1, which runs both branches.
