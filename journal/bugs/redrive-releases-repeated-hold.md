# A re-drive that replays a returned error repeats its cleanup and succeeds

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** After an error, a handler releases a compensated hold itself, without a step or a call, and then runs a step. Its re-drive holds, releases and is done.
  Any other deferred retry, such as that of collected errors, also repeats such code. 0579392 does not.
- **Cause:** Since 123614cd, the re-drive replays the error to [check its branch](collected-error-hides-changed-branch.md). The kernel cannot see the release.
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

  The third rule gives no wrong answer, but also suspends the first handler, whose re-drive 0579392 documents.
- **Rejected without a trial:** Skipping the replay if the hold returns its earlier result would pass the script. It would not help a hold that returns a new id,
  and would charge the fourth handler twice: `TestMinimalProgramsKeepOnePath/handled_error_joined_with_a_plain_one_after_a_hold` fails without the replay.
- **Earlier decision:** The replay stays, because a second charge is worse. It is [omitted where a cleanup is likely or visible](redrive-repeats-cleanup-then-succeeds.md).
- **Failed attempt:** 71ddb16c refused the first re-drive of all four handlers, and applied the third rule to the next one. It passed this case, and was undone for four regressions:
  [a parent took its fallback](refused-child-selects-fallback.md) and [a repeated command overrode the refusal](repeated-redrive-overrides-refusal.md), which both paid twice,
  [a signal was lost](refused-redrive-drops-signal.md), and [a declared alert was refused](declared-alert-is-refused-after-deadline.md).
- **Fix:** The rule of [the re-drive of a prefix](../redrive-prefix.md). The child stands after the compensated hold, so each re-drive is refused. A parent fails with that refusal, and takes no fallback.
