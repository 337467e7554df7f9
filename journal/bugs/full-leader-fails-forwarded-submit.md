# A full leader fails the `Submit`s of other nodes

- **Found by:** the model tester `ledger`, with `Signal.Submit`. Confirmed with `Method.Submit`.
- **Symptom:** Until the instance has moved, requests at healthy nodes return `disk_full`. The error is true: nothing was committed.
- **Cause:** A leader gives an instance up after 0.3 s of failing transactions. `sendRequest` repeats `disk_full` only if an earlier attempt may have committed.
- **Fix:** A leader with less than 16 MiB free answers `moved` instead, if a majority without it reports that much and a follower can run the instance. The repetitions cause the handover.
- **Rejected:** Repeating `disk_full` for a few seconds. Replicas grow equally, so their disks often fill together. The repetitions would then cause a handover, after which the
  request may have committed and waits until its context ends, instead of returning `disk_full` at once.
- **Limit:** A quota that `statfs` does not show still returns `disk_full`.
- **Tests:** `TestSubmitWaitsForFullLeaderOnlyIfOthersHaveSpace`, and `testdata/bugs/replication/full-leader-fails-forwarded-submit`.
