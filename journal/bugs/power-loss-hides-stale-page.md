# A single copy returns a stale page after the loss of its saved checksums

- **Found by:** reading, as the limit of [the sync of that file](ignored-checksums-hide-stale-page.md).
- **Symptom:** After a lost write, `View` returns a balance of 100 that a confirmed commit had set to 40.
- **Cause:** `PATH-checksums` and the state that it names are in two files, so they do not change atomically. A power loss between their writes makes `Open` ignore the table.
  By reading, so does a crash that leaves no WAL or an empty one, another program's merge of the WAL after a crash, and its `VACUUM`.
  A stale page that another program has then changed itself looks like any other of its writes.
- **Attempt:** The sync has narrowed the power loss from any time before the operating system's writeback to the duration of the save.
- **Not attempted:** Two alternating tables would cover the save, but not the other cases.
- **Test:** `testdata/bugs/storage/power-loss-hides-stale-page`.
- **Outcome:** Fixed by [one commit path](../one-commit-path.md), whose log has the checksum of the whole database.
