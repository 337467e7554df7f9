# A re-drive that replayed a returned error repeated its cleanup and succeeded

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** After an error, a handler releases a compensated hold itself, without a step or a call, and then runs a step. Its re-drive held, released and was done.
- **Cause:** Since 123614cd, the re-drive replayed the error to [check its branch](bug-collected-error-hides-changed-branch.md). The kernel cannot see the release.
  These handlers leave the same failed run: an undone hold, the error of a step, a done child, and that error as the cause.

  | After `held := hold()` and `err := card()` | Needs |
  |---|---|
  | `if err != nil { child("other"); return err }`, where the child is an alert | No suspension |
  | The same, with `release(held)` outside steps before the alert | No replay of `err`, and no suspension |
  | `child("charge-" + held); return err` | A replay of `err` or a suspension, if `held` has changed |
  | `if err != nil { child("other"); if outage() { return err } }`, where the child is a fallback | A replay of `err` or a suspension |
- **Attempts:** Each of the three possible rules was run against the scripts.

  | Rule | This case and `redrive-repeats-cleanup-then-succeeds` | `collected-error-hides-changed-branch` and `aborted-step-hides-changed-branch` |
  |---|---|---|
  | Never replay the error | Pass | Charge twice |
  | Always replay it | Fail | Pass |
  | Never replay it, and require the child | Fail, since the re-drive is suspended | Pass |

  The third rule alone suspends the first handler only after its hold and charge, and charges the fourth twice.
- **Fix:** The takeover refuses the re-drive before the handler starts, if a standing effect follows an undone step and was reached only after a returned error
  whose operation has not succeeded since. The refusal names those steps. A re-drive of the refused call follows the third rule. A step that the failing run
  declared with `DeclareRemovedStep` causes no refusal.
- **Cost:** All four handlers are refused once, although 0579392 re-drives them. The third then needs only a second re-drive. The first two need a deploy with
  `DeclareRemovedStep`, or `--force`, which repeats the standing steps. The fourth, which `docs/redrive.md` forbids, charges twice if it is re-driven against the refusal's advice.
  A refused child fails its parent's re-drive, which has by then repeated its own undone steps. Runs that failed before format 7 are not checked.
- **Limit:** [Collected errors](bug-collected-errors-release-hold.md) are still replayed.
- **Test:** `TestRedriveIsRefusedOnceIfErrorPathFollowsUndoneStep` fails without the refusal.
  `testdata/bugs/retries/redrive-releases-repeated-hold` follows the refusal's advice.
