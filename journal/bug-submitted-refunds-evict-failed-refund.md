# Done refunds that `OnAbort` submitted evict a failed one (open)

- **Found by:** a maintainer, while fixing [the case of all refunds with keys](bug-done-refunds-evict-failed-refund.md).
- **Symptom:** An instance deletes its only failed refund, after done refunds of failed runs at other instances have filled `FailureRetentionBytes`.
- **Cause:** Re-drives look those refunds up, so they share the log of failures, which evicts its oldest entry.
- **Not attempted:** Moving a failed compensation to the end of the log. That needs a limit of its own, or it never ends once such entries fill the log.
- **Test:** `testdata/bugs/remaining/submitted-refunds-evict-failed-refund`.
