# A call of a forced, uncommitted log entry charged twice

- **Found by:** the model tester `operator`. 0579392 has it too.
- **Symptom:** A partitioned leader finished a run in an entry that never committed. The majority finished the same run, and then lost its disks. After `force` and `recover`,
  `resolve --state pending` accepted the entry's call, although the majority's call had charged under another id.
- **Cause:** Recovery took every database for a prefix of the lost history. `force` commits the whole log, since a replica cannot know which of its entries the lost majority had.
- **Fix:** In the recovery of a replica, an inherited call that no callee has received gets `RiskOfDuplicate` if `lost_calls` has a call of its method from an epoch that the database lacks.
  Only a later leader can have repeated the function, and each leader has its own epoch. That covers the calls of handlers, hooks and `Update` alike, and needs no stored field.
- **Rejected:** Dropping the entry in `force`, which loses it if it had committed. Marking the calls of restored backups too, which would send a restored backlog through `--force`,
  and so without the protection of its hooks.
- **Cost:** After a `force` whose lost commits span a failover, older unsent calls of such a method need `--force` too. So can those of a restored backup with replicas, if its recovery
  was interrupted or missed their callee: the repetition no longer knows that the file was a backup.
- **Limits:** A duplicate whose record the callee has deleted is not found; the report then has `unaccounted`. A timer of the entry is in doubt like any other.
- **Tests:** `TestCallOfUncommittedLogEntryIsNotResolvedAsPending` and `testdata/bugs/recovery/forced-uncommitted-tail-charges-twice`. Both were seen failing without the fix.
