# `callkernel redrive FILTER` skipped re-drives that had expired

- **Found by:** the model tester `cancels`.
- **Symptom:** It printed an empty table, although `redrive ID` accepted the call and `drain` refused because of it.
- **Cause:** The command selected only the state `failed`.
- **Fix:** It selects `cancelled` too; `Redrivable` excludes the others. `Failed calls` on the status page still counts what its link lists, the state `failed`.
- **Cost:** None.
- **Test:** `TestRedriveByFilterSelectsExpiredRedrive` fails without the fix.
