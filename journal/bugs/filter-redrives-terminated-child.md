# A filter re-drove a terminated child

- **Found by:** a model tester.
- **Symptom:** An operator terminated a payout. Its parent failed with its own code, and a re-drive by filter paid out.
- **Cause:** The filter saw only the parent's error.
- **Fix:** The first re-drive that would repeat a terminated child fails with `terminated`, which filters skip, and its own re-drive repeats the child. A flag in the parent's status would miss a child that is terminated after the parent's end. A flag in the request would miss `FindCalls` with `RedriveCalls`, and older commands.
- **Cost:** An operator who selects such a parent by id has to re-drive twice.
- **Test:** `TestFirstRedriveReportsTerminatedChildInsteadOfRepeatingIt`.
