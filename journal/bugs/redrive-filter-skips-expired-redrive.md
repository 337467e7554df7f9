# `callkernel redrive FILTER` skipped re-drives that had expired

- **Found by:** the model tester `cancels`.
- **Symptom:** It printed an empty table, although `redrive ID` accepted the call and `drain` refused because of it.
- **Cause:** The command selected only the state `failed`.
- **Fix:** It selects `cancelled` too; `Redrivable` excludes the others. `Failed calls` on the status page still counts what its link lists, the state `failed`.
- **Cost:** None.
- **Test:** `TestRedriveByFilterSelectsExpiredRedrive` fails without the fix.
- **Reviewed, by reading only:** That count hides nothing. The failed call of an expired re-drive is still counted, and an expired compensation is a problem on the page.
  A failed call with a deferred `OnResult` hook is counted only once that is decided, as `docs/cli.md` says of hooks; listings and `redrive` find it before.
