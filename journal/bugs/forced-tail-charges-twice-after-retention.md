# A forced replica charged twice after the callee's retention

- **Found by:** a model tester, from the journal's list of limits.
- **Symptom:** A forced replica had an uncommitted call, whose duplicate the lost majority had sent and the callee had deleted. `recover` exited with 0, and `resolve --state pending` charged again.
- **Cause:** The count of deleted calls took each sequence up to the channel's last as known, and both calls had the same one. Duplicates were found only among listed calls.
- **Fix:** For a forced replica, an unacknowledged call or result accounts for its sequence only if the peer lists the counterpart. Its calls in doubt to a service with an unaccounted period
  get `RiskOfDuplicate`. Results had the same mistake: a run of the uncommitted tail hid the deleted call of the majority's run.
- **Wrong guess:** The first fix applied to every replica. That refused the resending of a rolled-back database's call, and so led to `--force`, which drops the mark that protects its children.
- **Cost:** Those calls need `resolve --force`. The count remains an upper bound, so a late repetition can report a period in which nothing was lost.
- **Tests:** `TestUnacknowledgedCallOfForcedReplicaDoesNotAccountForDeletedRun`, `TestUnacknowledgedRunOfForcedReplicaDoesNotAccountForDeletedCall`, and the case.
